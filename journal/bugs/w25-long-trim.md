# A `trim` that took longer than `timeout` always failed

The tester of the leads trimmed 60 million events with a timeout of 1 s.

**Cause.** An action can't send signs of life.

**Fix.** `trim` is also an upload without rows, which the client now uses. Signs come after each batch too, and up to four times a second.

**Cost.** A client of 0.6.0 can trim only through a node of 0.6.0.

**Test.** `tests/faults/test_slow_calls.py`.
