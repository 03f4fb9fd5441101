# A disk with an empty slot of a written-off volume never retired

**Found by** the tester of the storage fixes. After a write-off, a disk that had been hit stayed `retiring`, with nothing to repair.

**Cause.** The slot had nothing for an heir to take, but the volume still had its home on that disk.

**Fix.** Such a volume no longer keeps the disk in service.

**Cost.** None.

**Tests.** `SeveralDisks.OneWhoseSlotIsAllWrittenOffCanBeRetired`.
