# A `revert` that was retried across a restore was carried out twice

**Found by** the tester of the core. The answer was lost, somebody else reprocessed the run, and after a restore the client's own retry undid that. A retried `close_run` failed as a conflict.

**Cause.** Receipts are in no note, so a recovery brings back a change without its receipt.

**Fix.** A try that finds no receipt looks for its effect in the dataset's changes. A revert gives the dataset's revision from before its first try. If the run has had the wanted version at any time since,
the call was complete then, whoever made that change, and it answers with that snapshot. A closing is known by the writer that the run's record names.

**Turned down.** Receipts in the notes would be a new stored format, and a revert that changes nothing writes no note.

**Cost.** One more call for a revert.

**Test.** `tests/catalog/test_writes_across_a_restore.py`.
