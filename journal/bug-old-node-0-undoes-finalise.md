# An old first node in a restore takes `finalise` back (open)

**Found by** a tester of the fourth batch.

**How it showed.** A backup from before `finalise` was restored while node 0 ran 0.5.0. The cluster ended at 0.5.0, and a removed
user returned.

**Cause.** The recovery falls to the first node, which reads no memos.

**Fix.** None yet.

**What failed or was turned down.** The fix of R14 assumed a recovery by the new release.

**Cost.** None.

**Test.** `test_an_old_first_node_in_a_restore_does_not_take_finalise_back`, expected to fail.
