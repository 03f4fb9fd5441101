# An upgrade after a restore reopened the review

**Found by** a tester of the fourth batch.

**How it showed.** Each node that was upgraded after a restore stopped freeing space until another agreement.

**Cause.** 0.5.0 lists no labels, yet the recovery recorded that it knew all disks. The fix of R6 brought it in.

**Fix.** The recovery records the nodes that named no label. When one is upgraded its disks are read again, since they may have been swapped, but its review stands.
Only a write that can't come back reopens it.

**Cost.** One listing of all disks for each such node, during which nothing is deleted.

**Test.** `test_an_upgrade_after_a_restore_does_not_reopen_the_review`.
