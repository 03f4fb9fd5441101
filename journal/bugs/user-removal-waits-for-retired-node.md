# The removal of a user waited for a retired node

**Found by** a tester of the fixes in 0.6.0.

**Showed as** a removal that took 10 s on a healthy cluster, and failed with a shorter timeout.

**Cause.** `Users::remove` waited unless every listed node confirmed, and retired nodes stay listed.

**Fix.** It waits for a removed node only until 10 s after that node's removal. Skipping it outright would be wrong: a node that is cut off can be removed while it still trusts its old accounts.
One that hears from the catalog after its removal [stops](hung-retired-node.md).

**Cost.** None. A gateway that has just started can't tell when a node was removed, so in its first 10 s it waits for the rest of those.

**Tests.** `test_a_retired_machine_does_not_hold_up_the_removal_of_a_user`; `Accounts.ARemovalWaitsForANodeThatWasCutOffAndHasOnlyJustBeenRemoved`.
