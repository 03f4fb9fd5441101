# A later batch changed a snapshot's histogram

Found by a check of the promises for 0.8. It came of the fix of E18, so 0.7.0 doesn't have it.

**How it showed.** A tagged snapshot of a live run gave another histogram of `dt`, or refused it, once `set` had rounded the times of a later batch.

**Cause.** The timeline took `rounded` from the run's present record.

**Fix.** The record keeps `unrounded_rows`, its rows before the first such batch. A snapshot's run is rounded only if it has more.

**Considered.** Letting the first batch decide needs no field. But a small one may be exact by chance, and the run's bins would then be wrong for good.

**Elsewhere.** The timeline's other facts can't change: the columns are fixed by the first row, recorded time is cut at the watermark, and no live run is vouched for.
But a merged segment's last time and ranges do go beyond the snapshot. Their users only prune or choose a method by them, but for [one](merge-mixes-up-histograms.md).

**Test.** `test_a_later_batch_that_is_rounded_changes_no_snapshots_histogram` in `tests/search/test_fine_times.py`.
