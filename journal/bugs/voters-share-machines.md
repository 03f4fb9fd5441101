# Two machines could hold most of the votes

**Found by** the tester of the storage fixes.

**Showed as** "can lose 2 more machines", and then a lost quorum, with two nodes on each of six machines.

**Cause.** Founders were spread by rack alone, seats were given without regard to hosts, and the status counted each voter as a machine.

**Fix.** The status counts machines. A new cluster on five or more has at most one founder on each, and a free seat goes first to a machine with the fewest.

**Left open.** A seat is not moved just to spread the votes. The status then shows the lower number, and draining such a voter for a moment moves its seat. That was [mended for 0.8](votes-gather.md).

**Test.** `test_init_spreads_votes_over_machines_and_takes_up_new_racks`, for the founders only.
