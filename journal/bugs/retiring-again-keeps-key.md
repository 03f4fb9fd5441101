# Retiring a node that was already removed left its key valid

**Found by** a tester of this round's fixes.

**Showed as** `drain` and `remove-node` succeeding, and the machine joining when it was started. It had been removed as dead, or retired and let back in but never started.

**Cause.** A removed member counts as draining, so both commands took their work for done.

**Fix.** Draining a removed member revokes its key. So does a second `remove-node`.

**Cost.** None.

**Test.** `test_retiring_a_node_that_is_already_removed_revokes_its_key`.
