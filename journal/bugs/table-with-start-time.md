# A table in an HDF5 file with a `start_time` was refused

J4 of the list for 0.8.

**Found by.** A test of files.

**Seen.** The message asked for a `--set`, which a search doesn't have.

**Cause.** The table's reader made up a step for `time`, which turned on the load's check.

**Fix.** That check now follows columns into `time`, and a table has none. Its edges of time are refused if they have their own origin, or the file has a start and they are no dates.

**Tests.** `tests/client/test_table_headings.py`.
