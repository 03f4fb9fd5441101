# A corrected drift was refused for runs that were recorded back to back

This session's tester of the core reprocessed four such runs, and got "overlap in time".

**Cause.** Each run's recorded time was moved by its own shift, and cut back only at its neighbours' events. So two runs could claim the silence between them.

**Fix.** A run's room starts where the one before it ends.

**Cost.** None.

**Test.** `tests/ingest/test_reprocessing.py`.
