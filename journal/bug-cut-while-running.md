# Two more cuts that a start does not see

**Open. Rank 1 by its effect. Found by** the tester of [the fix for shortened extents](bug-cut-frame-comes-back.md). Earlier releases have both.

**How it showed.** With the scrub held still, the status said "can lose 2" while only two disks had some records. Destroying those two lost them.

**Causes.**

1. An extent is cut short while its node runs, and one lost record is read and repaired. The file then grows over the other lost frames, and only a start compares its size with the table.
2. A frame rots and is repaired. Then extent and table both go back to their sizes before the repair. The disk is now just as it was with the rot unnoticed.

Either is found by the scrub, as silent rot is. A loss needs the damaged disk and two more machines within one pass.

**No fix was built.** The first needs the file's size to be checked before every write, which is a new call on the path of an append, and a report to the catalog. It was found too late to test and time that.
For the second, a repair could blank the row that it replaces, at the price of a rewritten and synced table for each fragment.

**Tests.** `AStartFindsWhatWasCutOffWhileTheNodeRan` and `ADamagedFrameDoesNotStandInForARepairThatBothFilesLost`, both expected to fail.
