# A node that 0.5.0 had taken back was locked out if it was upgraded first, and slowly

**Found by** a tester of this round's fixes.

**Showed as** a node that waited as "retired", and a `drain --undo` that changed nothing, since every gateway ran 0.5.0.

**Cause.** A starting node [cleared such a revocation](going-back-keeps-revocation.md) only for a member that was up, and its own heartbeat had lapsed.

**Fix.** It also clears its own, if an earlier release has enrolled it since it was retired. Dropping the condition for all nodes was rejected: a recovery also rewrites the records of dead ones.

**Cost.** None.

**Test.** The case `first` of `test_a_retired_node_that_the_old_release_took_back_can_be_upgraded`.
