# A reprocessing's second try overwrote somebody else's

The client tester killed the gateway of one reprocessing after another user had swapped the run. The second try replaced that version, and nobody was told.

**Cause.** A try could replace whatever version it found at its own start.

**Fix.** The client reads the catalog's `revision` once, and sends it with every try of a reprocessing or trim. The commit is a conflict if the run changed after it. The action `revision` now needs only the role `read`.

**Cost.** One more call for each reprocessing.

**Test.** `tests/ingest/test_late_tries.py`; `LateTriesUndoNothing` in the simulation.
