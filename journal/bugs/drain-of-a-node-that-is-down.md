# `drain --wait` passed a node that was down and had the last copies

**Found by** a tester, from the code.

**Showed as** a `drain --wait` that returned at once for a stopped node with the only copy of written-off records.

**Cause.** Only the node itself knows its [spare files](last-spare-retired.md), and one that was down counted as having none.

**Fix.** While any data is unreadable or written off, the command waits for such a node, and says so. Otherwise no spare can be the last.

**Cost.** In such a cluster, a dead machine is retired with `remove-node` alone, as the manual says.

**Test.** `test_drain_waits_for_a_spare_copy_of_what_is_written_off`.
