# A restore dropped whole stripes for one stale copy

O3 of the list for 0.8. Found by a test of the operator's tools.

**How it showed.** Two runs shared a volume of copies. While one holder was down, one run was deleted and freed, and the other was recoded.
A restore with that holder back took its single copy, and offered the stripes for deletion. With a rotten block in the copy, the records were unreadable.

**Cause.** `is_worth_linking` refused a map if the copies had any object that the map lacked, taking that for a recoding that never took effect.
A freed pack is such an object, and so is the pack of a load that was given up.

**Fix.** Only packs that may be wanted count. The first pass leaves out those that the catalog's changes have freed. A second pass runs once the recovery has
adopted all that it will, and counts only committed packs. While late writes are in doubt their packs are not committed, so it then leaves out just the freed ones.

**Not chosen.** Leaving out freed packs alone misses the packs of abandoned writes. Counting the copies can't tell a stale copy from the last survivor of three.

**Left.** If a stripe of the map is lost as well, copies that have every pack still win, however few they are. That was not tested.

**Cost.** A recovery reads the catalog's changes twice more.

**Test.** `test_one_stale_and_rotten_copy_does_not_displace_whole_stripes` in `tests/catalog/test_stale_disks.py`.
