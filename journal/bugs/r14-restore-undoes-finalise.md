# A restore took `finalise` back

Found by the tester of leads. After a restore of the backup from before the upgrade, nodes could go back again, and conversion stopped.

**Cause.** `finalise` left nothing on the disks. The recovery inferred it from segments of the new format, which 0.6.0 does not have.

**Fix.** Every note names the level in force, and `finalise` writes one before it answers. A recovery raises the level to the highest that it finds, and refuses one beyond its own.

**Test.** `test_a_restore_neither_finalises_an_upgrade_nor_takes_that_back`.
