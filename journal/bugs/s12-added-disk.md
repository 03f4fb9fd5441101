# A repair that lacked room ignored added disks

**Found by** the storage tester. After empty disks were added, the repair went on failing with "the disk is full".

**Cause.** The volume got its home before the reserve was checked, and kept it.

**Fix.** Each try chooses a disk anew, with the reserve counted, and prefers one that has some of the volume. Files on the old home become spare. Reads and offers now look at spare files too, so that a new or empty home hides no last copy. Spare files are deleted only when the home has every live object.

**Cost.** None.

**Tests.** `TwoDisks.ASlotThatFoundNoRoomGoesToOneThatIsAdded` and `TwoDisks.ASlotThatWasBegunOnAFullOneMovesAndHidesNothing`.
