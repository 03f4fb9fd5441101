# After two recoveries had shared an epoch, the next restore lost acknowledged writes

**Found by** the tester of the operator's tools.

**How it showed.** A second restore ran on images from before the first, and writes were acknowledged. The true disks returned, and their files were kept. A third restore, with all disks, put a batch of the first history in place of the acknowledged one, with no doubt. For loads it raised a doubt whose only way out gave up the later runs.
The hidden history's memos also counted as later than all new ones, so none was kept, and the next restore brought a removed user back.

**Cause.** Only the catalog knew which volumes were the hidden history's. The third recovery merged all notes of that epoch.

**Fix.** When late disks show such notes, or a memo of a later epoch, the catalog takes an epoch beyond them. It then writes a claim, which lists its own index volumes. A recovery treats the other notes of the shared epochs as late writes.
If a restore is the first to see both histories, nothing shows which is the later. Each restart now names its catalog, so the recovery notices that, stops, and says which disks to take away.

| Turned down | Why |
|---|---|
| Epochs from the clock, so that none is used twice | 0.6.1 counts through all epochs when it reads late disks |
| A restart that voids the shared epoch | Every change would need a new note, and batches under way would be voided too |
| Listing the hidden volumes | More of them may turn up with the next restore |

**Cost.** A recovery parses its notes twice more. 0.6.0 and 0.6.1 pass over a claim, so a recovery that one of them does still merges the histories. Two restarts that both come from those releases are not told apart, and the recovery asks only if it finds both.

**Tests.** `TrueDisks.AHiddenRestoresWritesDoNotDisplaceLaterOnesInTheNext` and `TrueDisks.ARestoreThatIsTheFirstToSeeAHiddenOneAsks`.
