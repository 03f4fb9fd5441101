# A late batch was in two datasets

The second half of M1 in the list for 0.8. **Found by** the check of 0.7.0, for 9 of 584 batches, when disks came back in three turns with an agreement after each.

**Cause.** A copy of a live run lists its committed rows by number, and its unconfirmed tries by id. Only the neighbouring labels tie a try to row numbers.
Without them, a batch that was kept as a try came again inside a merged segment, or the other way round. A try that failed and was sent again came twice too.

**Fix.** Where their times overlap, `KeptBatches` compares the events. A batch is left out, with its time, if earlier copies have all its events with the same fields and records.
Records in other packs are read, since checksums can agree by design. If anything can't be read, the batch is kept again.

| Step | Drawn runs with an event twice |
|---|---|
| Before | 26 of 40 |
| Equal batches are left out | 12 of 180 |
| Also a part of a batch. Tries of batches with a null record no longer fail in the test | 2 of 80 |
| Also one that is split between two earlier copies | None since |

**Turned down.** Judging by time alone would let a failed try stand for the acknowledged one. Leaving out single events would give a dataset recorded time whose events lie in another, and so wrong rates.

**Left,** for that reason. Two tries that differ are both kept whole, with the events that they share. And if a missing pack parts the events of one nanosecond, another try of that batch brings them all.
That was among the 12 above. A batch that the run itself has under another id may be in a copy too, as `MergedBatchesAreKeptApartFromOneThatTheRecoveryGaveAnotherId` asks.

**Cost.** A reading of late disks reads the batches that overlap.

**Test.** `LateTurns.EachBatchIsInJustOneDataset`. `LateGaps.AnEventThatTwoTriesShareIsInJustOneDataset` is expected to fail.
