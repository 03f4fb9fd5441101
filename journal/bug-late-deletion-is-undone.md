# A removal on late disks was undone, with all writes behind it

O8 of the list for 0.8. Found by a test of the operator's tools. **It is open.**

**How it showed.** A restore ended without the disks. They returned unharmed, and nothing had been written since. If they showed any deletion, expiry or untag, it was
undone, later loads went to `main.late-*`, and later tags were dropped. If the deleted run had been freed, `latest` could not be searched.

**Cause.** `LateHistory::follow` stopped at the first removal, for fear of a tag made since, without looking for one.

**A fix that was undone.** A removal followed on like any change, unless it would take what is held now:

| Removal | Stops if |
|---|---|
| Untag | The tag now names a snapshot that it never named in that history |
| Expiry, or deletion of the dataset | A tag, or a friend's, holds a snapshot that would expire |
| Deletion | A `reprocess` or `revert` has affirmed one of its runs since |
| Freeing | A dataset of late writes keeps a version that the history freed or never knew |

A load that the late history itself freed has no objects left. Committing it as freed, as a recovery does, would show an empty run to searches, and for good if a writer got in
before the deletion. So it comes in one commit with all the changes up to its freeing.

**Left.** That stretch is not followed if a live run began or ended in it, or if it takes over half of what one commit may hold. A late *live* run that was freed is such a case.
The writes behind it are then offered apart, as before. A live run's batches come back between commits, so this needs writers to be held off meanwhile.

**Why it was undone.** Its tester showed two silent losses of writes that were acknowledged after the restore. A `load` that changed nothing leaves no trace, since only `reprocess` affirms, so the late deletion took its run.
And a tag that was made again with the same name and snapshot passed for the late history's own. The old bug loses no write, and the review names it.

[The patch](../experiments/recovery/late-removals.patch) needs every write that changes nothing to leave a trace, tags too.

**Tests,** in `tests/catalog/test_stale_disks.py`: `test_a_late_removal_holds_...` is expected to fail. The two after it hold what the fix broke.
