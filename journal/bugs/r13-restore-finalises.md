# A restore without a backup finalised an upgrade

Found by the upgrade tester. No node could go back afterwards.

**Cause.** A catalog without a level took that of the first node to join.

**Fix.** Only a new cluster does. A restored or older one starts at the oldest level, and so does one whose level is lower still, once no earlier release serves it. That is also how backups of 0.4.0 open under 0.6.0.

**Test.** `UpgradeTest.ARestoreWithoutABackupFinalisesNothing`, and `test_a_restore_neither_finalises_an_upgrade_nor_takes_that_back` with the real 0.5.0.
