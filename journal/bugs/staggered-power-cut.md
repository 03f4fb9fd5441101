# Nine machines that lose power in two steps don't start without two

Z3-3. **Found by** a test of the core, and one of the operator's tools. Open. Nothing is lost, and `declare-lost` ends it.

**Showed as** `NO QUORUM` without two machines, after two others had lost power 12 s before the rest. If four had, one absent machine was enough.

**Cause.** Voters that are away for 5 s give up their seats. The logs that count are then seven or five, [which need all but one, or all](cold-start-without-two.md).

| Tried on paper | |
|---|---|
| Keep nine seats while no spare answers | It would mend this. But the voters are promised to shrink, and the fault tests wait for that. After a rack of three has failed, two more failures would end the quorum for as long as they last |
| Let the former voters' logs count | A commit since may be on only four of the seven. Two absent and two old disks hide it |

**Test.** `test_nine_machines_do_so_though_two_others_lost_power_first`, which is expected to fail.
