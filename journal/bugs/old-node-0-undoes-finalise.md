# An old first node in a restore took `finalise` back

**Found by** a tester of the fourth batch.

**How it showed.** A backup from before `finalise` was restored while node 0 ran 0.5.0. The cluster ended at 0.5.0, and a removed
user returned.

**Cause.** The recovery falls to the first node, which reads no memos. The fix of R14 assumed a recovery by the new release.

**Fix.** Only a finalised cluster has memos. So a node that keeps one finalises again when 0.5.0 asks it for a listing, before it answers. That stops the old node,
and the recovery falls to the next. It does not wait for up to two nodes whose release is kept out. Their disks are read once they are upgraded.

**What was turned down.** Taking the turn from the old node: it takes it back at each try. Refusing it the listing: it would ask the administrator to give the others up.

**Cost.** None. It needs one keeper of a memo that runs this release.

**Test.** `test_an_old_first_node_in_a_restore_does_not_take_finalise_back`.
