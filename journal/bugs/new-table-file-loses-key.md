# A table's new file lost its key

**Found by** a tester. With `--table` on a saved result, one module's scale served all.

**Cause.** The result held the keys of the old file as `by`, and with a `by` no further key is sought.

**Fix.** A `by` that stands beside values no longer stops that search. The new file may also lack such a key, if it has no column left over that could be the key misspelt. Marking the found keys in the result was turned down: it mends no saved result, and clients of 0.9.0 would send the mark to the cluster.

**Cost.** A column that the search's own `by` had passed over becomes a key of the new file, which may then be refused.

**Tests.** `test_a_tables_new_file_has_its_own_keys`.
