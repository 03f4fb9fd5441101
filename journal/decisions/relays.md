# Only the voters follow etcd

Every node listed the catalog from three members and kept three watches. So each commit cost etcd 3N events, and a power cut 3N listings.
With three years' catalog, 120 nodes took a member's heap to 1.7 GB, and cost three voters their seats.

All figures are single runs on one 32-core machine with a load average of 55 to 240 from other work. Counts and CPU are sound; wall times are not.
Nothing ran on real machines.

## The design, and what it beat

| Question | Chosen | Dropped on paper |
|---|---|---|
| Who relays? | The voters' nodes, with the old checks on three witnesses | etcd's own proxy believes one member |
| Whose copy is listed? | The node's own, which now outlives failed tries to join | A second copy doubles a voter's memory |
| How is a listing of one revision? | Pages as they are, then the commits since the first page on top. Any relay can give any page | A frozen copy for each lister is memory that grows with N |
| How do commits travel? | Long polls, at most one in N × 0.1 ms. The answer to a sync or a commit brings them too | Unpaced polls would take all of a voter's CPU once commits are frequent. With polls alone, a paused relay would hold up calls that another has answered |
| A slow relay? | Ask the next too after 250 ms; the first answer counts | Pings don't notice a relay that is cut off from etcd |
| Beside 0.6.2? | A member advertises `unixs://relay:0`. Nodes use relays once all members do | The level is unknown before the listing. "No such method" is also what a starting voter says, and would send a crowd to etcd |
| All relays fail? | An error, and a fresh list of voters | Falling back on etcd is the storm again |
| What is urgent? | A thread's mark, set for all clients' calls but loads, and for liveness | An argument would have to pass through code that loads and appends share |

A relay has 8 bulk and 32 urgent commits in etcd at most. It drops one whose guard has already failed in its own copy.

## Relays by themselves

Before any change to volumes or liveness. Each node loads 100 segments, and then all lose power.

| | 30 nodes, 0.6.2 | Relays | 60 nodes, 0.6.2 | Relays |
|---|---|---|---|---|
| Load: etcd's events | 707,000 | 161,000 | 3,753,000 | 432,000 |
| Its CPU, s | 31 | 17 | 171 | 85 |
| Restart: events | 107,000 | 26,000 | 769,000 | 95,000 |
| Requests | 2,927 | 2,367 | 6,926 | 4,926 |
| Of those, commits tried | 280 | 310 | 840 | 1,414 |
| All up, s | 2.5 | 2.9 | 7.4 | **13.8** |

The last is worse. Starts then still raced to rewrite the same volumes, and a queue may widen that race; it was not looked into, and may be the machine.

## A power cut with three years' catalog

On ten cores. The new columns include liveness by pings. The meter runs until all have been up for 12 s.

| | 120 nodes, 0.6.2 | 120 | 240 |
|---|---|---|---|
| First answer; all up, s | 37; 68 | 17; 21 | 13; 29 |
| etcd's requests | 18,207 | 5,442 | 7,672 |
| Events | 151,047 | 15,583 | 23,400 |
| MB sent | 3,512 | 143 | 153 |
| CPU, s | 255 | 41 | 50 |
| Its largest heap, MB | 1,681 | 233 | 277 |

## 993 listings of ten years' catalog at once

`experiments/catalog/relays.py list`. One process stands in for the nodes, so it has seven connections and not a thousand. A listing is 31 MB.

| | A message for each entry, pages of 1 MiB | Packed, pages of 256 KiB |
|---|---|---|
| All done, s | 50 | 17 |
| A relay's CPU, s | 31 | 13 |
| Its heap before; at most, MB | 281; 433 | 267; 355 |
| Its member's, MB | 586; 586 | 582; 583 |

Pages shrank because a relay reached 391 MB among only 120 real nodes, probably as the first to serve: an answer can wait in it for each node.

**No copy on disk.** A listing of ten years costs a relay 0.1 s of CPU. For three years and 240 nodes that is about 1 s for each voter, out of 20 allowed.

## Appends through a node that does not vote

`relays.py stalls`, both releases side by side. The longest append in each of three rounds, in seconds. Undisturbed, the medians were 84 and 87 ms.

| Paused | 0.6.2 | Relays |
|---|---|---|
| The relay's member | 0.12, 0.15, 0.17 | 0.92, 0.33, 0.47 |
| The relay's machine | 0.36, 0.38, 0.37 | 0.62, 0.65, 0.37 |
| That and the leader's | 1.76, 1.18, 1.10 | 1.23, 0.82, 0.83 |

Long fault runs on 11 and 12 nodes had stalls of 2.2, 2.4 and 3.0 s, each under two faults at once. They were not repeated on 0.6.2, so the relays' part in them is unknown.

## The queue has shown no gain yet

`relays.py flood`: 993 threads commit without a pause for 15 s, beside appends. Two runs.

| | Commits a second | Appends' median, ms | p99 | p99 in the next 5 s |
|---|---|---|---|---|
| No flood | | 66, 46 | 96, 80 | |
| Through the queues | 1,240, 1,590 | 183, 143 | 579, 443 | 218, 50 |
| Straight to etcd | 1,840, 2,110 | 106, 106 | 797, 292 | 82, 87 |

We expected the queue to win. The comparison is flawed: the direct threads share one connection to one member, which may be a queue of its own, and the voters
were not held to two cores. The queue stays because it bounds what etcd has in hand, and so what its 250 ms tries can multiply. Its width needs real machines.

**No batching.** A commit costs a member 0.4 to 0.65 ms of CPU and a relay 0.25 to 0.4, so two cores should take 2,000 a second or more. Receipts find their snapshot by
their commit's revision, and loads take turns by it, so commits that shared one would need a new format.
Both halves proved wrong on real machines, and [commits now go together](../measurements/large-runs.md#commits-that-go-together).

## etcd 3.5

A node learns the release from `etcdctl version`. A member that can't join ends before it can be asked. Only 3.4.16 was at hand, so the tests change the name and nothing else.
A node with 3.4 among voters of 3.5 still serves: refusing it would take most of a large cluster down after a power cut in mid-move.

## Size

The relays add about 980 lines, and the code for older releases that went was under 100. The control plane was meant not to grow, and did.
