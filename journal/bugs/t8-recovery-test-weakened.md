# Two tests of the recovery had been weakened

Found by the review of changed tests. One skipped volumes that had been swept, and the case of a recovery that ends during a fetch had been dropped.

**Cause.** The first took its packs from all that was ever written, and with its short grace a slow machine wrote some twice, as the second reader found. The second was lost when its check moved into the reader.

**Fix.** The first takes its packs and segments from the committed index, skips nothing, and shortens the grace only for the restore. The second is back, and races a fetch against ten recoveries.

**Test.** `LateDisks.MachinesThatWereWrittenOffBringTheirDataBack` and `Recovery.AFetchIsNeverRefusedForGoodAsItEnds`.
