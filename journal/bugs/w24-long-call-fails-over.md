# A count that had run for longer than `timeout` did not go on through another node

The client tester killed its gateway. A load that was sorting would have given up in the same way.

**Cause.** Work that another node must do again did not count as progress, so the first failure found the timeout used up.

**Fix.** The time for which failed tries showed work no longer counts as waiting. That holds for the two longest, so a request that always fails late still ends.

**Cost.** Such a request may now run three times.

**Test.** `tests/client/test_long_calls.py`.
