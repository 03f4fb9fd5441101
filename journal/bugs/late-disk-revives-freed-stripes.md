# A late disk made deleted data count as unreadable

O7 of the list for 0.8. Found by a test of the operator's tools.

**How it showed.** Recoded records were deleted while two nodes were down, and a restore ended without those. Once they were back, the status said
"SOME IS UNREADABLE" for good, and `corrow wait` never returned. Nothing was missing.

**Cause.** The recovery had replayed the freeing when the volume had no record, so nothing marked its packs as released. The late reading then linked the
map that it found, and committed stripes of which only the late fragments were left.

**Fix.** `relink_recodings` is told what the catalog's changes have freed, in a recovery and in a late reading. It passes over a map whose packs are all freed,
and enters the freed packs of any other as released, so that its stripes go with the last of the rest.

**Left.** Stripes that 0.7.0 has linked in this way stay in its catalog.

**Cost.** A late reading reads the catalog's changes twice more.

**Test.** `test_late_disks_with_freed_stripes_leave_nothing_unreadable` in `tests/catalog/test_stale_disks.py`.
