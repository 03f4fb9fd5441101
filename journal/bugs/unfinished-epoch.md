# A restore after an unfinished one dropped acknowledged writes

**Found by** the list for 0.9.0, B1.

**How it showed.** All nodes stopped while a recovery wrote its new notes. The next restore brought back 45 of 201 datasets, and its review had no doubt.

**Cause.** A recovery replayed the latest epoch that had any note, and an epoch's first note was that of its first dataset.

**Fix.** An epoch counts once it has a restart, which is written last, or something that only follows one: a batch, a claim or a memo. That needs no new field, so it holds for the disks of 0.9.0. The next epoch is above the unfinished one too. Two relatives were found by reading: a recoverer that had lost its turn could mark a dataset as noted in its successor's epoch, or write the restart for it. Both now check.

**Cost.** If more than two machines have lost an epoch's restart, and all its memos and batches are gone as well, its writes are salvage.

**Tests.** `StoppedRecoveries.TheNextRestoreGivesEveryWrite`.
