# The late first try of an `open_run` reopened a run, or fenced a later writer

The client tester held that try back until the run had been closed and removed.

**Cause.** Old writers were remembered only in the run's record, which goes with a run that had no batch.

**Fix.** Opening leaves a receipt, so a writer is let in only once.

**Cost.** Two more keys in the commit of an opening.

**Test.** `tests/ingest/test_late_tries.py`.
