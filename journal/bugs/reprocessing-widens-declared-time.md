# A reprocessing widened the declared time over events that lay outside it

This session's tester of the core changed only the energies of a run with a test pulse before its `live`. The rate fell from 100 to 40 Hz.

**Cause.** The ends were stretched to hold all new events, even where the old ones had been left out on purpose.

**Fix.** An end is stretched only if it held the old events.

**Cost.** None.

**Test.** `tests/ingest/test_kept_time.py`.
