# A twelfth machine filled every disk with fourth copies

**Found by** the tester of the storage fixes. With eleven index disks 80% full, adding a machine took them all to their reserve, and writes stopped.

**Cause.** [The fix that adds the fourth copy](s15-fourth-copy.md) asked for no more room than a repair does.

**Fix.** A node adds such a copy only while half of its room for the index is free, and takes a crowded slot only while a quarter is. Its room is what it stores and what is free beyond the reserve. Going by the disk's capacity was tried first, and would have stopped both on a disk that other files have mostly filled.

**Cost.** A well filled cluster keeps three copies of its older index until it has more room, and its status says 2.

**Tests.** `Growth.FurtherCopiesTakeNoRoomOnWellFilledDisks`.
