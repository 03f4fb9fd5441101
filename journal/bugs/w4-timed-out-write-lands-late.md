# A `revert` or `open_run` that had timed out was carried out after its repeat

The core tester took the catalog's quorum away for a little longer than the timeout. The first call landed after its repeat, and undid a reprocessing or fenced the only writer.

**Cause.** The repeat is a new request, so its receipt does not stop the first. Nothing said when the first was made.

**Fix.** Each try first reads the catalog's `revision`, and goes on only if its caller still waits. It fails with `retry` if the run has changed since, or for `open_run`, if another writer was let in since. A client that gives up also sends `abandon`.

**Considered.** One revision for all tries, as for a reprocessing, would make two users' reverts conflict without need.

**Cost.** One more call for each try of these two.

**Test.** `tests/ingest/test_late_tries.py`; `LateTriesUndoNothing` in the simulation.
