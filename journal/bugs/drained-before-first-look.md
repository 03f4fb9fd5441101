# A node counted as drained before it had looked at its files

`WriteOff.WhatAHoldersOldDiskHasMovesAwayWhenItIsRetired` failed once in the last run of the suite before the release. It looked like a slow machine, but it was a bug, whose code is in 0.6.2 too.

A node counts the volumes of which it may have a last spare copy, and a drain waits for that to reach 0. Until its first sweep, it counts all that might have one. But a sweep skips a volume that repair is working on,
and then counted only what it had visited. For up to 3 s, a node that had just come back with an old disk could so count as drained. Wiping it then lost the copy that would have undone a write-off.

These are X1 and X2 of the list for 0.8.

**The first fix** counted a volume until it had been visited. With 60 runs at a time, the unchanged test did not end in 8 of 200 before, and ended well in all of 300 after.
A second reader then showed that it was not enough (X2): a disk that is mounted in a running node was counted only when the next sweep ended. If the node was already draining and was asked at once,
the copy was lost in 6 of 6 runs, and a second later in 0 of 5.

**The cause of both** was that the status repeated what a sweep had once seen. All that the answer needs is in memory, so `Spares` now works it out whenever a node is asked for its status,
after it has looked at its disks. The guess at a start is gone. That also closes a gap seen by reading: a fragment counts for as long as no holder has it, whatever the census of volumes said a moment before.

**Cost.** A status looks at each of the node's volumes once. It reads no file.

**Test.** `WriteOff.WhatADiskBringsToADrainingNodeMovesAwayBeforeItIsRetired`, which lost the copy in 3 of 3 runs before. The tests' `retire` now asks for the disks first, as the status does.

## Two tests that measured the machine

Both failed once that day under load (T2). Neither is about faults.

- `HasEachNodeRecordItsVolumesSizesInOneCommit` also counted the commits of repairs, which begin if nodes start slowly. With repair held back, as in its neighbour, 14 runs on one core all made 24 commits, against 24 to 51 before. Its limit is unchanged.
- `DeclaredGapsDoNotGrowABatchsCommit` also weighed the records of volumes, which grow when holders stall. Pausing its process made 11 of 24 runs fail. It first left those records out, and its limit fell from 1,500 bytes to 1,000. The stall was a wrong guess: printed, the records showed lists of released objects, which grow once the test outlasts their grace. Now only the lists of released and missed objects are left out. The commit has 829 bytes, and 16 of 16 runs pass, twelve of them paused.
