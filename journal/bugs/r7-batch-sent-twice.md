# A restore lost a last batch that had been sent twice, or refused its id

Found by the restore tester. The refused id was a known issue.

**Cause.** Labels are written before the commit, so two tries of the very last batch look alike. The recovery gave up on any two with other content. It also took two tries for the same if their records' checksums were.

**Fix.** A gateway sees when an append does not follow on from those that it has been sent. It then writes a [memo](r10-three-old-disks.md) of the committed run before it answers, which names the try. Where there is none, a try that provably holds all of the others comes back: rows are compared by digest and records by their bytes, and both tries' packs stay.

That missed one case: the first try went to another gateway, and the second to the usual one, which saw nothing odd. Now every append waits for a memo, unless the keepers are slow. Having the other gateway announce its try in the catalog was weighed: it misses batches that were stored ahead of their turn.

The check of a batch's numbers also released its segments, though a later try might want them, and dropped the batch if any earlier segment was lost. It now does neither. That has no test of its own.

**Cost.** A memo's two syncs for each append.

**Test.** `LastBatchesWithMemos`, `LastBatches.ATryThatHoldsAllOfAnotherComesBack` and `TriesWhoseRecordsOnlyHaveEqualChecksumsAreRivals`.
