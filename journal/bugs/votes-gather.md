# Votes gathered on one machine, and stayed there

O2 of the list for 0.8. **Found by** two testers independently, of the core and of the operator's tools.

**Showed as** a `corrow wait` that never returned. Five machines ran seven nodes, three of them on the first. Two others rebooted, their seats went to the first machine, and its crash alone then stopped all writes.

**Cause.** A free seat went to the best node that answered at that moment, and nothing ever moved it again. [The earlier fix](voters-share-machines.md) had left that open.

**Fix.** Every 5 s, while all is well, the leader looks for a node with which the seats would be better spread, by machines and then racks. It admits that node, and then frees the most crowded seat.
Each move lowers the number of pairs of seats that fail together, so the moves end.

**Rejected.** Treating the crowded voter as draining frees its seat first. If the other node then can't join, as with a full disk, the two take turns for ever, with one voter too few.
Refusing a crowded spare in the first place would leave a dead voter's seat empty, which is worse.

**Cost.** After a rack returns, a seat or two move back to it. Each move copies the catalog once.

**Tests.** `test_votes_that_gathered_on_one_machine_spread_again`, which timed out on 0.7.0, and `Spread.SeatsComeToRest...` from 200 drawn layouts.
