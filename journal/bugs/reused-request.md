# Another write with a used `request` was acknowledged, and not saved

This session's tester of the clients kept one `request` for a job, over plain Flight.

**Cause.** The guard asked only whether the run exists.

**Fix.** A write that finds another try's receipt checks that its own content, version or end is what that try left.

**Cost.** A retry after a lost answer reads the saved records once.

**Test.** `tests/ingest/test_late_tries.py`.
