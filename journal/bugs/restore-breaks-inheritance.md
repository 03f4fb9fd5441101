# After a restore, a reprocessed run could not hand on its inherited records

Found by the restore tester. A run was reprocessed without `raw`, the catalog was restored, and later that version's index was lost. The next reprocessing asked for `raw`, though all packs were sound.

**Cause.** A recovery writes `use/` for every pack that a version's segments name. The reprocessing took any `use/` to mean that the version had stored packs of its own, and so did not turn to the version before.

**Fix.** The labels decide. A version stored no packs if none in its volumes has its write, and none there is written off or unreadable. Mending the recovery instead would have left out the catalogs that 0.6.0 has restored.

**Cost.** Such a reprocessing reads the labels in those volumes once more. If any pack there is written off, it still asks for `raw`, since that one may have been the version's own.

**Test.** `UnreadPacks.ThoseThatWereInheritedBeforeARestoreAreHandedOn`.
