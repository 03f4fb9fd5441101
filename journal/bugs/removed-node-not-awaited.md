# A recovery did not wait for a node that had come back after its removal

Found by the tester of the operator's tools. An acknowledged load was dropped without a doubt.

**Cause.** The survey skipped the nodes that the backup has as removed.

**Fix.** The latest [memo](r10-three-old-disks.md) says who the members are, and the recovery waits for them all.

**Test.** `Restores.ANodeThatCameBackAfterItsRemovalIsAwaited`.
