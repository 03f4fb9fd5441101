# A version whose packs were lost took the records of the one before

**Found by** the developer of [an earlier fix](restore-forgets-packs.md), from reading. It was a known issue.

**How it showed.** A run was reprocessed with new raw records, of the same lengths and checksums as the old ones, as records that end in their own CRC-32 are.
Its index and its packs were lost, and the catalog was restored. A reprocessing without `raw` then gave its events the old records, without an error.

**Cause.** That a version had inherited its records was inferred from finding no packs of its own. After a restore, lost packs leave no trace either.
Whom it had inherited from was inferred too, from the run's history. That is wrong for a [late write](../../docs/formats/notes.md#late-writes) that comes back without the version before it,
and gave the same wrong records with no pack lost.

**Fix.** `Version.inherits_from` names the version whose records it was given, and every note has it. For a version of an earlier release the inference stays where it is a proof:
if no recovery had to do without its segments, or one with records is left. Otherwise `raw` is asked for.

**Cost.** Nine bytes for each version, which 0.6.0 keeps and ignores. A version of an earlier release that had inherited needs `raw` if it lost its whole index before a restore,
or came back as a late write and then lost any. A gateway of 0.6.0 still infers.

**Tests.** `UnreadLostPacks` and `TrueDisksOfEachRelease` fail without it. `UnreadPacks.ThoseThatAnEarlierReleaseInherited…` show what is still handed on.
