# A restore lost a last batch that had been sent twice, or refused its id

Found by the restore tester. The refused id was a known issue.

**Cause.** Labels are written before the commit, so two tries of the very last batch look alike. The recovery gave up on any two with other content. It also took two tries for the same if their records' checksums were.

**Fix.** A gateway sees when an append does not follow on from those that it has been sent. It then writes a [memo](bug-r10-three-old-disks.md) of the committed run before it answers, which names the try. Where there is none, a try that provably holds all of the others comes back: rows are compared by digest and records by their bytes, and both tries' packs stay.

A memo after every batch would be exact, but puts two more syncs in a row on each append. So one case is left: the first try went to another gateway, the second to the usual one, and the catalog is lost within 5 s. The rows then come back, and the id is refused.

The check of a batch's numbers also released its segments, though a later try might want them, and dropped the batch if any earlier segment was lost. It now does neither. That has no test of its own.

**Cost.** A memo's two syncs for a run's first batch, and after each retry or change of gateway.

**Test.** `LastBatchesWithMemos`, `LastBatches.ATryThatHoldsAllOfAnotherComesBack` and `TriesWhoseRecordsOnlyHaveEqualChecksumsAreRivals`.
