# After a restart a fast writer locks out later runs, and a right load is refused

M6 of the list for 0.8, which the README admitted. [The earlier tries](w20-fast-clock.md) have the cause: once all nodes have restarted, no third clock tells a fast client from slow nodes.

**Fixed in part.** Changes now have [dates that several machines agreed on](slow-clock-expires.md), and those outlast a restart. If the nodes' median is before one of them, their clocks have gone back, as with dead batteries, and a load's client is believed.
Had most clocks been fast before instead, a fast loader would be believed too, until any right one has written.

**The rest has no fix that keeps the other promises.** Take a cluster whose last change was at noon, and whose nodes now say 12:05, and a client that says 13:05.
Either the client is fast, or the power was off for an hour and the nodes' clocks stood still. Every byte on the disks and on the wire is the same.

| Tried on paper | Fails because |
|---|---|
| Refuse the live writer if the nodes' clocks have not gone back | In the second case that stops a right detector, whose events can't wait |
| Keep the writers' clocks in the catalog | Only a wall clock can carry them over the restart, and that is the one in doubt |
| Let other datasets' writers outvote it | A loader on a node's own machine would then stop a right detector |
| Take the fast run, and let the next start before it | A snapshot holds all events below one watermark, so it would hide saved events, or call pairs final that are not |
| Set the fast run aside by itself | It was acknowledged, and the later writer may be the wrong one |

Each of the two expected failures in `tests/ingest/test_wrong_times.py` has a passing twin that sends the same and demands the opposite.

**Test.** `test_right_clients_go_on_when_every_nodes_clock_is_set_back`, with a restart.
