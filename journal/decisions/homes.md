# One home for each segment's work

## The problem

A search gave each slice to the least busy of its three holders. That was free while every holder kept the same skims. Shortlists are made by the node that
searches, so a slice that moves makes them again, and each node ends up keeping lists for three times as many segments.

## A home, or the least busy holder

`./dev bench traffic` ran on a harsh detector: 40 million entries on seven nodes, 4 bytes of cache an entry, and 25 mixed searches a second without ingest.
Each turn restarted the nodes and had two phases of 15 s. The policies took three turns each, on a machine that others shared (load 16 to 40). Every answer was right.

| Range over the turns | One home (chosen) | [Least busy](../../experiments/gateway/least-busy-holder.patch) |
|---|---|---|
| Shortlists built | 4,953 to 5,138 | 8,425 to 9,385 |
| Index bytes read, GB | 27 to 29 | 42 to 48 |
| Nodes' CPU in the second phase, s | 36 to 63 | 63 to 96 |
| Standard search with vetoes, second phase: median, ms | 6.9 to 7.5 | 8.4 to 12.8 |
| Its p99, ms | 17 to 101 | 75 to 170 |
| Off-time search, second phase: median, ms | 91 to 139 | 133 to 218 |

The counts are the firm result. The p99s overlap, and each rests on two searches.

## Which holder

A search of the whole history waits for its busiest node. A simulation of the placement, with eight writers, gave that node's share against the mean:

| Nodes, segments | A hash of the segment | The volume's first slot, dealt evenly (chosen) | The least loaded, along the timeline |
|---|---|---|---|
| 7, 75 | 1.35 | 1.18 | 1.06 |
| 12, 600 | 1.21 | 1.05 | 1.02 |
| 300, 22,700 | 1.31 | 1.06 | 1.02 |

The last is the most even, but removing one early segment moved 11% of the homes on twelve nodes, and every search would have to work through the whole timeline.
The order of the slots is already in the catalog, is the same on every node, and also orders the spares. Volumes of earlier releases have a random first slot, so they are as even as a hash.

A slice still leaves its home when [the home is in trouble](../bugs/stalls.md), when it is dense enough to go out in pieces, or when it has been handed back and a spare is idle.
