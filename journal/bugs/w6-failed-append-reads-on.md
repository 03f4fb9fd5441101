# An `append` that had raised saved what was in the caller's arrays by then

The client tester stalled the link until `append` timed out, and filled the same arrays again. The old call sent the rest from them, and was committed.

**Cause.** Only `submit` copied its batch, and an upload never looked whether it had been cancelled.

**Fix.** `append` copies too. Every upload checks for cancellation after each batch and before its end marker.

**Cost.** One copy of each batch in the client.

**Test.** `tests/ingest/test_failed_appends.py`.
