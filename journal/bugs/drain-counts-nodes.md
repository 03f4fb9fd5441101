# A drain counted nodes, not machines

O1 of the list for 0.8. **Found by** two testers independently, of the core and of the operator's tools.

**Showed as** an acknowledged load with all three copies on two machines. Five machines ran eight nodes, and three drains took away three machines without a word.

**Cause.** `require_enough_without` compared the members that stay with the machines that the data needs. `corrow init` and the choice of a code had learnt of machines, but not this.

**Fix.** A drain or removal that takes a machine away must leave five, or two more than the widest code. One whose machine stays needs only as many nodes, so that an old site with too few machines can still shrink a machine.
The other counts of nodes were read too: the reserve's `2 / (N - 2)` also takes a node for a machine. That can cost room for a repair, but no data, and [is mended too](leads-in-operations.md).

**The fix's tester** found that a trial on one host could no longer drain a node that it had added on a second. It may now go back to being a trial.

**Tests.** `test_a_drain_must_leave_five_machines` and `test_a_trial_can_drain_a_node_on_a_second_host`.
