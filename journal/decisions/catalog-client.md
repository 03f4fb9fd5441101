# Talking to etcd

All figures are from one 32-core machine on loopback, shared with other work (load average 65 to 140).

## Short tries

A request that a follower has forwarded to a dead leader is never answered. So a try lasts 250 ms (or four times the
usual latency), and the next goes to the voter that failed longest ago. Calls stay with a member until it fails, so a
paused one costs each node one try, not one now and again. The election timeout is 500 ms, half of etcd's default,
because `latest` waits for it.

`experiments/catalog/failover.py` asks every surviving node in a loop, and takes the longest silence of any of them.
Seven nodes, five rounds; median and worst, in seconds.

| Fault | Tries grow by a quarter at each timeout (load 77) | Now: five short tries, then doubling (load 140) |
|---|---|---|
| A follower killed | 0.09, 0.20 | 0.10, 0.12 |
| A follower paused | 0.04, 0.11 | 0.06, 0.09 |
| The leader killed | 0.66, 1.04 | 1.19, 1.22 |
| The leader and a follower killed | 0.99, 1.48 | 0.87, 1.46 |
| The leader and a follower paused | 1.46, 1.72 | 1.35, 1.80 |

We expected the change to shorten the last row, where tries are spent on the two paused members after the election.
At this load no difference shows. It stays because it bounds that cost at 0.5 s.

## A 6 s stall after elections

One rolling restart in the tests stood still for 6 s: the new leader's own reads timed out. That matches a known fault
of etcd 3.4. A read that reaches a leader before its first commit is dropped, and each member has just one read in
flight, so all its later reads wait for that one's timeout. Moving to another member does not help if that one asked
at the same moment.

After a read times out, reads now go through the log for 6 s, as an erasure of a key that does not exist. That costs a
sync and makes no revision. The failover script never hit the stall, with the fix or without (3 rounds each), so the
evidence is that one log.

## Noticing a silent watch

| Option | |
|---|---|
| etcd's progress notices, or gRPC pings, every 250 ms | 4,000 messages a second from 1,000 idle nodes, and a ping can't see a member that is cut off from the others. Not built. |
| Compare the watch with the revisions that other calls see | Chosen. Whoever waits for a revision has just been told of it, so a watch that lags by 300 ms moves exactly when it matters. A quiet node asks once in 2 s. |

A watch starts one revision early. Compaction at revision R removes R's erasures, yet a watch from R is accepted.

## A leader that accepts no new connections

[The check](checking.md) found that such a leader took eight of twelve nodes down. Raft runs on long-lived streams, so it saw
nothing wrong. But a follower passes a lease's renewal on by HTTP, and closes that connection when the caller gives up. After a few
short cuts no follower had one left.

| Option | |
|---|---|
| When a renewal times out, grant a new lease and write the key again, which both go through Raft | The first idea, dropped on paper. Each heartbeat would become a revision, and every revision goes to every node: 100,000 messages a second at 1,000 nodes, just when an overloaded leader makes renewals time out. |
| Nodes report failed renewals, and the leader steps down | Dropped on paper. Voters that still have a connection to the leader notice nothing, and a node that can't dial would depose every leader. |
| The leader's node renews a lease that does not exist, through a follower, at each of its steps | Chosen. Three calls a second in the whole cluster, on the very path that heartbeats take. After a failure it tries the next follower, and after three it passes the lead on, since two may be at fault themselves. |

In the trial that had shown the stall, the lead now moved during the cuts and no node went down. The heir used to be the first
healthy voter, so two such machines could have passed the lead back and forth for ever. It is now the next in turn.

The risk was false alarms under load. Twenty-four one-core machines, the members among them, loaded 3.8 billion entries at once for four
minutes, and the lead was never passed on.

That run also explained etcd's panic `failed to find local ID in cluster members`. Its stack is that of `Status`, asked of a member that
has just applied its own removal and is about to exit anyway. So it costs nothing but a stack trace in the log.

## Listing

etcd 3.4 walks all remaining keys for each page. 500,000 keys of 600 bytes took 9.6 and 10.0 s in pages of 8,192 keys,
and 3.3 and 4.2 s in pages of 32 MiB.

## Idle cost

The first version kept a channel to every node that it had ever asked, and gRPC dialled each of them five times a second:
25% of a core on each idle node, at 100 nodes. Channels now go idle after a second, other nodes are asked only once the
known voters have failed for 2 s, and a node without a member runs one thread.
