# A disk that was mounted twice had its tables overwritten

**Found by** the storage tester. The second folder showed as `foreign`, but synced fragments were gone after a restart.

**Cause.** The duplicate was refused only after a second store had been opened on the disk, once a second. That store took frames in progress for empty blocks, and wrote so into the tables.

**Fix.** A bay claims the disk before it opens anything, and keeps the claim until its last call has returned. So a write that hangs can't land under another bay's store either.

**Cost.** None.

**Tests.** `Disks.TheSecondFolderOfOneIsNeverOpened`.
