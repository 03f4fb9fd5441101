# A node that a late reading missed had its review opened again

**Found by** CI, where `test_a_node_that_missed_the_backup_and_the_review_gets_its_own` failed once.

**How it showed.** A late node and a new, empty one start together, and the review awaits both. The test passed 48 runs of 48 on a busy machine.
With the empty node started 0 to 230 ms later, it failed 1 of 24, with the nodes `[5, 6]`. CI's output does not show its nodes, so that this was its cause is likely, and not proven. No file was at risk.

**Cause.** The late disk makes the first node list all disks. One that does not answer is then entered as unheard, and the labels that were not listed are forgotten.
The empty node had reported its disk, but did not serve yet. It then took its own disk for one that had just turned up. So did any running node that was slow.

**Fix.** A node remembers the labels that it has reported. Such a disk is read again, but keeps its label and its review. A reading also starts again if an empty disk is reported meanwhile, so that the review's code does not change just after it.
The second part has no test of its own.

**Turned down.** A list of missed labels in the catalog would also cover a node that restarts during a reading. But that one may have had its disk away, and a further review costs little.

**Test.** `TrueDisks.ANodeThatTheirReadingMissesKeepsItsReview` fails without it. The first fix let the node label its disk anew, and failed that test too.
