# A hold was taken during a review

**Found by** the list for 0.9.0, B12.

**How it showed.** `hold` succeeded before the agreement.

**Cause.** It was not among the actions that wait for a recovery.

**Fix.** It waits. `finalise`, the only other change to the cluster, did so already. A backup could also bring back a hold that had been undone, so a restore now ends it.

**Cost.** A hold that is still wanted must be given again.

**Tests.** `test_no_machine_is_retired_while_a_recovery_waits` and `Restores.TheBackupsHoldDoesNotComeBack`.
