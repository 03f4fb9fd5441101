# A restore locked out a node that had been taken back

**Found by** a tester of this round's fixes. The revocation of nodes' keys brought it in; no release has it.

**Showed as** a recovery that waited for a node whose key it refused. The node was retired at the backup, and a member again since. Going on without it lost acknowledged loads, if two other disks were gone.
If the node got in before the lists were rewritten, it was locked out at its next restart, and `drain --undo` did nothing.

**Cause.** The backup's revocation was enforced at once, and nothing tied it to the member's state.

**Fix.** Only a removed member's key is revoked: the commit in which a node joins again also clears its revocation. During a recovery the backup's revocations don't count until a memo confirms them, and those that the memo contradicts are cleared.

Keeping each node's own list during the recovery was weighed and dropped: an old disk's list would lock the node out in the same way.

**Cost.** A retired machine that is started before the recovery has read the memos (or, without memos, before it ends) is a member again. `drain` now writes a memo before it answers.

The [book of keys](restore-unretires-key.md) has since replaced this, and removed its cost.

**Test.** `test_a_node_that_was_taken_back_after_the_backup_can_join_the_recovery_late`.
