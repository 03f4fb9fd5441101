# A recovery kept nothing that it had read

Found by the independent check of 0.5.0, and shown on one machine by the restore tester. One node that restarted now and then, or one failed read, started it over for ever.

**Cause.** All segments of up to 1,024 runs were read before the first useful commit, and node 0 took the recovery back whenever it was up.

**Fix.** It commits after each round of reads, and tries a failed read three times by itself. A node that has restarted or gone down during its turn leaves the work to the next. So does one that hears no more than half of the nodes that are up: it used to ask the administrator to give all those up. While a node of 0.5.0 is up, the first node recovers as before.

That alone failed the case: each try also needed one unbroken listing from every node. A listing now comes in pages of a quarter of a second, and a node that restarts is asked again from where it was.

**Test.** `Restores.WhatHasBeenReadIsNotReadAgainAfterACrash`, `ANodeThatRestartsLeavesTheRecoveryToASteadyOne` and `ANodeThatIsCutOffFromItsPeersLeavesTheRecoveryToThem`. It has not been tried on the twelve machines.
