# A node that 0.5.0 had taken back was locked out by the next upgrade

**Found by** the restore tester.

**Showed as** a second upgrade that stuck. A machine had been retired during the first, and started again after the cluster went back to 0.5.0. `drain --undo` did nothing.

**Cause.** 0.5.0 enrols a retired node without clearing its revocation, and `drain --undo` cleared that only for a removed member.

**Fix.** `drain --undo` always clears it. So does any starting node, for a member that is up and has enrolled since it was retired. One that is down meanwhile stays out, and its log names the way back.

**Cost.** None.

**Test.** `test_a_retired_node_that_the_old_release_took_back_can_be_upgraded`.
