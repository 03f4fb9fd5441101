# An upgrade after a restore reopens the review (open)

**Found by** a tester of the fourth batch.

**How it showed.** Each node that was upgraded after a restore stopped freeing space until another agreement.

**Cause.** 0.5.0 lists no disks, yet the recovery records that it knows all of them.

**Fix.** None yet.

**What failed or was turned down.** The fix of R6 brought it in.

**Cost.** None.

**Test.** `test_an_upgrade_after_a_restore_does_not_reopen_the_review`, expected to fail.
