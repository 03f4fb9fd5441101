# A recovery with an old list of nodes dropped acknowledged loads

Found by the restore tester. Nodes that had joined after the backup were not waited for, if node 0's nodes.toml lacked them.

**Cause.** The survey asked only the nodes in its own list and in the backup.

**Fix.** Each listing names all nodes that its sender knows, and the survey asks their union. That is no help if every founder's list is old, so the [memo](r10-three-old-disks.md) names the members too. A disk that is missed all the same is [read later](r6-disks-put-back.md).

**Test.** `OldLists.NodesThatJoinedAfterTheBackupAreAwaited`.
