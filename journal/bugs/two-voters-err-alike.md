# Two voters that erred alike misled a node

**Found by** the fixer of [C2](c2-rot-decides-commits.md), who left it open.

**Showed as** a `latest` without an acknowledged load, through the node whose two witnesses had the same bit flipped. On 0.6.0 the new test showed it in two runs of two.

**Cause.** A node believed two members. Any flip in the revision of one record makes a member fail the same guard, so two disks need not even rot in the same bit.

**Fix.** Three witnesses, or one more than the failures that the catalog survives. Five voters with two dead or damaged still have three.

Passing over all who disagree, in turn, no longer finds the sound ones: if the damaged two are not neighbours, each three in a row of five include one. Nor does
passing over the odd one out, who may be the sound one. So a dispute puts its witnesses last in a random order, which takes a dozen tries on average.

A node with an old `nodes.toml` would now have needed three listed voters. It takes the others' addresses from etcd's list of members instead.

The comparison of databases still accepts two of three. Asking for three would leave a cluster stuck for good after one damaged and two empty disks.

**Cost.** Half as many watches again, and a third round trip for each `latest` and each append. Forty idle nodes use up to a fifth more CPU, which [tells on a saturated core](c11-crowded-restart.md#still-open). A node must reach three members. With two of five voters down and a third damaged, calls are refused.

**Tests.** `test_two_members_that_fail_a_guard_alike_mislead_nobody_and_are_replaced`; `Members.ServeAsWitnessesThoughANodesListLacksThem`.
