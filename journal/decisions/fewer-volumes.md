# Volumes and starts that grow with the nodes

All figures are from single runs on a very busy machine. Trust the counts, and not the times.

## The problem

In 0.6.2 each writer opened a volume for each node, and each start sealed all its open volumes, in a race with their other holders. 200 nodes that each loaded
100 segments made 21,124 volumes, and were not back 150 s after a restart.

## The fence

A volume records the sum of its holders' incarnations, and a commit needs that to hold still. [fence.h](../../src/volumes/fence.h) has the argument. By itself, in a power cut after that load:

| Nodes (volumes) | etcd's transactions | Revisions | Watch events |
|---|---|---|---|
| 20 (480) | 234 to 56 | 155 to 56 | 37,221 to 3,441 |
| 40 (1,759) | 512 to 104 | 318 to 104 | 245,744 to 12,495 |

A start now changes two keys: its member record, and `alive/` once it has checked its disks. Events still grew as N², since every node then watched etcd.

| Rejected, on paper | Because |
|---|---|
| An incarnation in each slot | Up to ten times the bytes, and no more safety |
| Sealing or not by the level in force | A volume from before `finalise` would be neither sealed nor fenced. Going by the volume has no such moment |
| Clearing a starting heir's claims | Its old commits already fail, and the planner gives the claim up |

With the fence's check taken out, the tests `Fence.*` fail. The simulation failed only at the fourth seed, and runs of real nodes under load showed nothing.

## Fewer volumes

A volume takes `1 + c × others' volumes / N` segments before its writer opens another, eight at a time. A lone writer still goes round all nodes. With so few volumes each, writers
can't be fair by themselves, so they avoid the fuller half of the nodes, and the holder with the fewest homes becomes the home.

| Each node writes 100 segments, in turn, in one process | Volumes | Homes a node (mean 100) | Keys changed by a failure | Heirs |
|---|---|---|---|---|
| 24 nodes, c = 2 | 280 | 74 to 123 | 95 | 18 |
| 48 nodes, c = 2 | 574 | 78 to 119 | 99 | 36 |
| 24 nodes, c = 3 (chosen) | 250 | 83 to 118 | 85 | 20 |
| 48 nodes, c = 3 | 512 | 75 to 114 | 87 | 30 |

200 real nodes on ten shared cores, with c = 2, made 3,188 volumes where 2,500 were expected. The excess was not traced; nodes that seemed down are the likely cause. So c became 3, which was not run at that size.
That build still had leases and no relays, and **its restart still collapsed**: the fence and fewer volumes are not enough by themselves.

The cost is evenness. Those 200 held 0.82 to 1.21 of the mean bytes, where 0.6.2 gave 0.99 to 1.01 on 40 nodes.

| Rejected, on paper | Because |
|---|---|
| Sealing when a load ends | Each small load would leave new volumes. With the fence an open one costs a start nothing, and its holders seal it once it is idle |
| A few lanes for each writer | One gateway would not spread over the cluster |
| Always the emptiest nodes | Writers that deal at once would all pick the same |
| One order of dealing, rotated by writer | It is even only if all nodes write alike |

Only a few nodes at a time now try to seal an empty volume whose holders are down, where all did. That was not measured.

## Doubling

New nodes stalled at 30% because they took slots of open volumes only up to 60% of the mean. That figure now only starts the moves, which go on up to the mean, homes first.
In `size_test.cc`, at both sizes, new nodes pass 47.5% of the copies and 45% of the homes. Shares go by bytes, which stand in for rows.
A higher threshold was rejected, since it would move homes after ordinary loads.
