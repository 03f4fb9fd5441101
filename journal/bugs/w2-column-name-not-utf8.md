# A column name in Latin-1 wedged a dataset and the status

The client tester appended, through plain Flight, a batch with a column `dt_µs` in Latin-1. It was committed, and then no node could read the run's record.

**Cause.** Only the name's length was checked. Protobuf writes a `string` that is not UTF-8, but refuses to parse it.

**Fix.** Such a name is refused. The field is now `bytes`, which is the same on the wire, so a wedged cluster opens. Its name is read as Latin-1, both from the catalog and from segments, so the run can be searched, closed, trimmed and reprocessed.

A cluster that the real 0.5.0 had wedged was opened, restored from an earlier backup, and mended in this way.

**Cost.** Nodes of 0.5.0 stay wedged until they are upgraded.

**Test.** `tests/ingest/test_column_names.py`; `Appends.ARunThatWasSavedWithANameInLatin1CanBeReadAndClosed`.
