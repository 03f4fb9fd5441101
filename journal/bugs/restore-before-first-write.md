# A restore before the first write lowered the cluster's level

**Found by** a tester of the last session. Release 0.6.1 has it too.

**How it showed.** A new cluster was restored without a backup before its first load. It then stood at the level of 0.5.0 and wrote no memos, so a later restore brought a removed user back.

**Cause.** A restored empty catalog starts at the oldest level, and the recovery raised it only to what the notes name. A cluster without a write has no note.

**Fix.** If no note names a level, a memo does: only a finalised cluster writes one. A note still decides where there is one, so a cluster that this bug has lowered needs `corrow finalise`.

**Cost.** None.

**Test.** `Restores.AClusterWithoutAWriteStaysFinalised`.
