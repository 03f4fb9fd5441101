# Two names for one machine counted as two machines

Half of M10 of the list for 0.8. **Found by** a reading of `corrow init`, and admitted in the manual.

**Showed as** a site of "five" machines from `localhost` and `127.0.0.1` to `127.0.0.4`. Two copies of a record, or two votes, could then lie on one machine.

**Cause.** Placement, seats and the status all tell machines apart by the text of their names.

**Fix.** Names enter in one place, so `init` resolves them there, and refuses a new one that leads to the address of another. Names that are already listed are left alone, or such a site could never grow.

| Dropped | Why |
|---|---|
| Let each node report its kernel's boot id | Containers on one host, and the loopback addresses of a trial, would all be one machine, and such clusters would refuse writes that they took before |
| Refuse names that don't resolve | `init` often runs outside the cluster's network |

**Left.** Two different addresses of one machine still count as two.

**Cost.** One look-up for each name when machines are added.

**Tests.** `test_init_takes_no_second_name_for_a_fifth_machine`, which was an expected failure, and `test_init_adds_no_machine_again_under_another_name`.
