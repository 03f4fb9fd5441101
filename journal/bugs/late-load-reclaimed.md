# A load that was under way at the backup could not come back from late disks

O4 of the list for 0.8. **Found by** the tester of the operator's tools.

**Showed as** an acknowledged load that the review could only give up, with every disk whole. The backup was made during the load, and the restore ended before the disks were mounted.

**Cause.** The backup had the load's staging, still open. Once the recovery had ended, it was reclaimed like any abandoned load, which releases its objects. A release is for good.

**Fix.** An open staging from the backup stays for as long as its publication may turn up: until this node may delete files, and after a recovery that lacked over two machines, while any disk is unheard.
With fewer lacking, the recovery would have seen the load's note.

**Rejected.** Letting late writes use released objects: a holder may be deleting them at that moment.

**Cost.** If such disks never return, the part of a load that the backup knew of is never freed.

**Test.** `LateLoads.OneThatWasUnderWayAtTheBackupComesBackWithItsDisks`.
