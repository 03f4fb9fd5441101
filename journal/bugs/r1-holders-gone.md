# A restore left data unreadable if the backup's holders were gone

Found by the restore tester. After machines were retired or repaired, a restore said that all was recovered, and the data stayed out of reach on running nodes.

**Cause.** Only sealed volumes were laid out anew, and a volume that the backup has as open is sealed only when one of its holders starts. Whether a slot was in reach was also judged by heartbeats, which a backup still has for dead machines.

**Fix.** A recovery seals every volume before it lists the disks, and judges reach by that listing alone.

**Test.** `Restores.DataIsFoundThoughAllHoldersInTheBackupAreGone`.
