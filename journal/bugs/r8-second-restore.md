# A second restore dropped all that was written after the first

Found by the restore tester. It took the backup for a rival history, in a cluster that had retired three machines.

**Cause.** Without a backup the retired machines counted as lacking, so the first recovery gave the last batch a new appender. Histories were compared by their appenders.

**Fix.** A made-up appender records the tries for which it stands, and two states with the same tries are one history. The later appender wins, since ids have been made from it. The [memo](r10-three-old-disks.md) also names removed nodes, so they are no longer lacking. The doubt about a true rival now says that a restore without the backup keeps the later way.

**Test.** `Restores.ABackupFromBeforeAnEarlierRestoreKeepsWhatFollowedIt` and `RemovedNodesAreNotAwaited`.
