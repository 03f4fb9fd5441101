# A restore forgot the packs that a run had inherited

V2 of the list for 0.8. **Found by** a test of the operator's tools.

**How it showed.** A run was reprocessed without `raw`, and its first version expired. A restore while its index was out of reach raised no doubt, and offered its packs for deletion. When the index turned up, the records were gone.
And after any earlier restore, [a reprocessing of the lost index](lost-heir-of-expired.md) was refused.

**Cause.** Packs bear the label of the version that stored them. The recovery kept only those with the unread version's own label. It also listed the volumes of inherited packs only under the heir, where the reprocessing did not look.

**Fix.** The recovery also keeps the packs of the freed versions before an unread one, whatever their times, but not those that a change has freed. The reprocessing looks in the heir's volumes too, which also serves catalogs that were restored earlier.

**Cost.** Packs of a freed live run's failed tries may be kept, if a disk still has them.

**Tests.** `LostHeir.ARestoreWithoutItsIndexKeepsJustThePacksThatItHasInherited` and `LostHeir.HandsOnItsRecordsAfterAnEarlierRestore`. The tester's cases failed before, and pass.
