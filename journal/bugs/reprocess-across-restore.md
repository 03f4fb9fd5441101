# A reprocessing that spanned a restore was judged by the wrong numbers

**Found by** the fault tests' `restore` scenario. It came with [the fix for second tries](w3-second-try-overwrites.md).

**Showed as** a false `ConflictError`, "became version 1 during this upload". The test for it also showed the reverse: a second try silently replaced a version that was saved after the restore.

**Cause.** The client sent the catalog's revision, and a restore numbers the catalog's records anew.

**Fix.** With `of_dataset`, the action `revision` also answers the dataset's own revision, which a recovery keeps. It waits for a pending recovery. Reprocessing and trimming go by that number.

A first test, with a restore without a backup, passed without the fix: the false conflict needs a recovery that takes more commits than were lost.

**Left.** The late tries of `revert` and `open_run` still go by the catalog's revision. Theirs is fresh for each try, so one message would have to be held up for a whole restore.

**Cost.** Two keys in the protocol.

**Test.** `tests/catalog/test_writes_across_a_restore.py`.
