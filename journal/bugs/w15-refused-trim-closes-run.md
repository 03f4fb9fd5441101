# A refused `trim` had already closed the live run

The client tester trimmed to a time between the run's start and its first event.

**Cause.** The client closed the run first, by a looser test than the cluster's.

**Fix.** It first counts the events before that time. A live run only grows, so the count stays true.

**Cost.** One count.

**Test.** `tests/ingest/test_failed_appends.py`.
