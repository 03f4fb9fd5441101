# `finalise` during a recovery was carried out

**Found by** a tester of the fourth batch.

**How it showed.** It exited with 75, yet the cluster was finalised while a node still had 0.5.0.

**Cause.** The action committed before it looked for a recovery, and a restored catalog may lack the member that is behind.

**Fix.** The transaction itself requires the recovery to have ended. The other actions were read for the same flaw: `drain`, `remove_node`, `write_off` and the
writes of datasets look first, and changes of users are allowed during a recovery.

**Cost.** None.

**Test.** `UpgradeTest.NothingIsFinalisedDuringARecovery`.
