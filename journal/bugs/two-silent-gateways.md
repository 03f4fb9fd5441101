# An append stalled for 3 s with two faults

Part of M8 of the list for 0.8. **Found by** [the fault runs](../decisions/checking.md).

`python -m experiments.gateway.two_faults` strikes the catalog's leader and one more of twelve nodes, often the writer's gateway. Of 21 pairs of faults, eleven of them on two cores, 20 cost an append at most 1.9 s.
With a mute gateway and a deaf leader it took 3.6 s, and a sound node began its write only after 3 s.

**Cause.** The client waits 1 s for a gateway, and 2 s for the next, which it chose blindly. The logs fit both being the failed ones, though they don't show the second try.

**Fix.** After half a second without an answer, an append or fetch pings the next two nodes, and passes over one that alone is silent. A wait that does not double was rejected on paper, since it would put more copies on a slow link.

**Cost.** Two pings for each such request.

**Test.** `tests/client/test_two_silent_gateways.py`.

## Not repeated

In those runs no fetch took over 0.7 s, and no search over 2.1 s. So [the fetches of 9 and 15 s](k23-slow-fetches.md) still have no proven cause. [A repair](repair-starves-searches.md) on nodes of one core would explain them.
