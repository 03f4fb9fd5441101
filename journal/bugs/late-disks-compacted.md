# Late disks did not bring back a run that was merged after the backup

Found by the tester of the operator's tools. Its rows stayed out of reach, and the review offered their only copy for deletion.

**Cause.** A late survey read only the segments that the catalog names.

**Fix.** Each such segment that is on no disk is written anew from a merged or converted one that has its rows. The merged one itself is not entered, since it may have rows that the recovery gave up. Its rows must have the lost segment's first and last times, and least and greatest numbers.

**Test.** `Restores.LateDisksBringBackTheRowsOfARunThatWasMergedAfterTheBackup`.
