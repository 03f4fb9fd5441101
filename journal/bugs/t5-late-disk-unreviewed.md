# A late disk's files could escape their review

Found by a run of the suite. `test_raw_disks_that_are_mounted_late_lose_no_record[True]` timed out once.

**Cause.** Inferred from the code, and not reproduced. The first disk to return starts a survey. That may read a second disk before its node has noticed it, and then struck it off the unheard. The node never asked for a review, so the test waited for ever, and the disk's files could be deleted unseen.

**Fix.** Only a disk's own node strikes it off. A survey only adds what it has missed.

**Test.** None forces that order. The test above meets it by chance.
