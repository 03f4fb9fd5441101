# A node whose `data` was also listed under another path failed some of its starts

**Found by** the tester of the storage fixes. About one start in eight exited with 2.

**Cause.** All bays started at once, so the listed folder could claim the disk first. `data` was then `foreign`.

**Fix.** The node opens `data` before the listed folders.

**Cost.** A start no longer opens those at the same time as `data`.

**Tests.** `Disks.TheNodesOwnFolderWinsOneThatIsMountedTwice`.
