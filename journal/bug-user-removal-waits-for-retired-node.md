# The removal of a user waits for a retired node (open)

**Found by** a tester of the fourth batch.

**How it showed.** It took 10 s on a healthy cluster, and failed with a shorter timeout.

**Cause.** `Users::remove` waits unless every listed node confirms, and retired nodes stay listed.

**Fix.** None yet.

**What failed or was turned down.** The wait itself is the fix for nodes that kept trusting a removed token.

**Cost.** None.

**Test.** `test_a_retired_machine_does_not_hold_up_the_removal_of_a_user`, expected to fail.
