# One measure of a node

## The problem

With one node of twelve paused, searches had a p99 of 0.25 s. With that node at a sixteenth of a core they had 1 to 23 s, and were refused. Reading the code gave three causes:

- The door asked the node with the longest queue, which was the slow one.
- That node counted as busy, and a busy node's slices stayed.
- Tolls, the only way to shift work by speed, needed over 24 nodes and a cache with room for everything.

Also every node dealt all segments again after each change, which was half of all CPU when 200 nodes loaded 20,000 segments. The live run was left out of the deal, and cheap searches waited at the same door as dear ones.

All figures are single runs of `./dev bench stragglers` or `experiments/gateway/flood.py`, with the nodes on three cores of a machine at a load of 30 to 400. Every count was checked.
A row has about 100 searches, so its p99 is nearly its worst. The engine changed between the runs, so each is judged by its own healthy row. None of this has run on real machines.

## What was built

| Question | Chosen | Rejected, on paper |
|---|---|---|
| The measure | The node's stretch, and its wait in each of eight lanes of work. It comes with every reply | Only the gateway's own timing, which can't tell a dense slice from a slow node |
| Homes | The first two holders by a hash, weighted by cores | Weights that also follow the pace: each change would move warm data |
| Balance | Each search evens itself out between home and spare, by cores and pace | The hash alone, which leaves the busiest node 1.2 to 1.35 times the mean ([homes](homes.md)) |
| Sharing what is known | Only probation is sent to all. Other nodes' queues are taken to move with the gateway's own | Carrying all paces in each search, as tolls were. Or every node telling all, which is N² under overload |
| Bursts | Weighed by their rate in each search. A heavy one is cut up for its holders | Pieces on nodes that are no holders, which need a deal that all agree on |
| Repair and the like | The kernel's priorities | A turn in the search scheduler, which storage would have to know of |

The busiest node against an even deal, and the segments that leave home (`deal_test.cc`):

| Segments, nodes | Prices, before | Now | Moved |
|---|---|---|---|
| 20,000, 12 | 1.020 | 1.000 | 8% |
| 20,000, 240 | 1.020 | 1.008 | 14% |
| 20,000, 900 | 1.048 | 1.035 | 17% |
| Four for each node | | 1.25 | 16 to 21% |
| 4,000, 40 that differ fourfold | | 1.006 | 17% |

**What it costs.** A spare now searches a sixth of the segments in normal running, so what they need beyond their skims may be read on two nodes. A heavy burst goes to three or four nodes, and went to up to 16.

## Slow nodes

The p99 in seconds, and the refusals, on twelve nodes:

| | Before | Probation, and admission by the best holder | With the cures for floods below |
|---|---|---|---|
| Healthy | About 0.2 | 0.26 | 0.43 |
| One has a sixteenth of a core | 11; 126 | 0.35 | 0.52 |
| Two have | 19; 247 | 0.18 | 1.0; 2 |
| Two have a quarter | 0.23 | 0.55 | 0.27 |
| Two flap | 5.6; 103 | 0.34 | 0.55 |
| Two are paused | 1.3; 1 | 0.35 | 0.66 |
| Two are killed | 0.20 | 0.22 | 0.15 |
| They restart in turn | 0.55 | 0.43 | 0.56 |

The last two of the last column are from a run whose healthy p99 was 0.25. The first column's healthy row was spoilt by a wrong pinning, so it has that of the mildest faults. Each of twelve nodes has only a quarter of a core here on average, so a quarter or a half is hardly a fault.
The 1.0 s came in a bunch of arrivals, in which load rightly delays any judgement. The gains of probation and of admission are not known apart.

On forty nodes **the target is missed.** With healthy p99s of 0.22 to 0.51 s, one slow node gave 1.1 s and two paused ones 2.3 s. Heads were passed over in bunches, and the handshakes with their leaves made more heads late.
Now a head is late only if at most two are, and after a longer wait. That gave 0.67 and 0.89 s, with one refusal.

## Floods of dear searches

Three times the best rate, on twelve nodes. Each row adds to the one before.

| | Picks: median; p99, s | Standard searches | Of the best rate |
|---|---|---|---|
| Before | 0.11; 1.2 | 1.1; 2.0 | 89% meanwhile |
| A search yields by 32 times its work | 0.9; 2.5 | 2.4; 6.0 | 62% meanwhile |
| By 1.5 s for each doubling of its work | 0.05; 0.20 | 2.6; 3.5 | 51% meanwhile |
| An outlier's pace brings probation | 0.04; 0.14 | 0.34; 0.96 | 84% in all |
| As kept | 0.035; 0.12 | 0.16; 0.63 | 85% in all |

At rest the two p99s were 0.02 and 0.07 s, so **the target of twice those is missed.** Where nodes share cores, the kernel shares them by node, and no lane inside one can help that.
With five nodes on a core each, picks had 0.15 and 0.014 s at three and ten times the rate, standard searches 0.36 and 1.6 s, and 94% was answered.

At ten times the rate on twelve nodes they had 0.12 and 1.9 s, for 1.4 and 1.7 before, and 94% was answered in all.

Beside one user's 32 endless scans they had 1.0 and 2.1 s, **as before.** The late ones came in the first two seconds, probably since each scan of an unknown shape has its first 60 ms in the short lane.
In a live burst they had 0.11 and 0.16 s. The busiest node then had 26% of the work, and 13 and 21% in earlier runs. There is no figure from before for this traffic.

- **Yielding in proportion to work was a wrong guess.** It must exceed the queue's length, or old dear calls still come first.
- **Admission by the best holder is false unless the work goes there.** Two voters had queues of 3 s while the door saw room at their spares. Their calls were not late enough beside the rest, hence probation by pace.

## Floods of the cheapest searches

Forty nodes, ten times the best rate, as a cluster's first flood. This queue lies in sockets and in the kernel, where no node counts it. Each row adds to the one before.

| | Of the best rate: meanwhile; in all | Calls moved without room | Probations | Slowest append, s |
|---|---|---|---|---|
| Before | 29%; 62% | 0 | | 6 |
| Without `OwnLag` and `LongestQueue` | 0%; 17% | 16,710 | | 17 |
| `OwnLag` again; refusals before the snapshot is resolved | 1%; 21% | 5,208 | | 43 |
| The age of the gateway's own searches counts as a wait; probation moves nothing unpaid under load; the norm is the slowest quarter | 1%; 51% | 1,151 | 406 | 7 |
| Late answers from three nodes excuse silence; a node is busy by its whole process again | 1%; 36% | 2,622 | 705 | 15 |
| That excuse lasts while the search waits; a starved node's reads prove no search long; few accusations under load | 31%; 84% | 0 | 39 | 2.7 |

**So deleting the longest queue brought [the collapse](../bugs/overload-collapse.md) back.** It had done two jobs, and the second was to keep every gateway's excuse for silence alive. The last row's three changes were not measured apart.
Later floods, with their connections open, did far better in every build that had the age of searches: 39 to 134% meanwhile, of a best rate that the machine's load moved by half.

## What remains

- A first flood of the cheapest searches still gets a third of the best rate while it lasts. Questions, hedges and passing over a head all need new connections. Sending them by way of heads is the next thing to try.
- A long search keeps its first deal. A node that has finished could take what its neighbour has left.
- A node's trial after probation is a real search, which pays for a relapse.
- Slow disks and links were tested for their answers, but not timed. Nor were unequal machines, or the load of 20,000 segments on 200 nodes.

## Details of 0.9.0, moved from docs/architecture.md

### Uneven work

With each reply a node tells its **pace**: how much longer work takes there for want of a core, and how long a new call would wait. Dealing, probation and admission all go by it.

A gateway deals each search anew. A slice stays at home unless that node would finish last and the spare sooner. A node's share goes by its cores, and by its pace if that is 1.5 times the usual or worse.
The rows of a burst count for more, by their rate. A heavy burst is cut into a piece for each holder.

### Sharing a node

A node remembers what searches of each shape have cost it, for each user. A shape is a search's text without its numbers. Less work goes first, and then the older search.
After 60 ms on a node a search drops to a low priority, where users take turns. A user with over eight calls on a node, and half as many as all others, gets at most half its cores while others search.

### Overload

A gateway refuses a new search at once, retryably, if it would wait too long at every holder of some slice, or at most nodes. So a slow node shuts nobody out.
A search waits only for work that is no dearer than its own, so dear searches are refused long before cheap ones. Searches that are over 2 s old and have the low priority don't count.
The delay of the gateway's messages counts too, and no wait is taken to be shorter than that of its own unanswered searches.

| A search of a user who has | Is refused |
|---|---|
| None under way | At a wait of 1 s |
| Some | At 0.5 s |
| 16 | Always |

A gateway has at most 100 searches without a first result. A user who has had only refusals may join a queue that is up to 0.5 s longer. The Python client tries again until its `timeout`. When one of its searches ends, the one that has waited longest goes next.

### Slow and lost machines

Slowness makes no more work than a budget allows. A gateway may repeat 5% of its calls and one a second, and can save up those of one search, or 32. A client may put 5% of its searches and one
a second to a second gateway, and can save up two. It does so after 0.15 s without a first sign of life, or 0.75 s without a later one.

| A node that | Its slices |
|---|---|
| Is busy at the usual pace, or whose spares' disks are as slow as its own | Stay |
| Is silent, or gives its call under a quarter of the work that other nodes give | Go to their spares as well, within the budget. The first answer counts |
| Is on probation with no overload, has failed the call, has been silent for 0.4 s, or has done nothing for 4 s | Move, whatever the budget |

A search first waits for as long as a spare would take to read what it looks at: 0.1 s for a cheap search, and up to 0.7 s for a scan of all rows. It asks only a few nodes at
a time how they are doing. A head that is late or silent is passed over by the same rules. If no holder answers, the gateway refuses retryably, and the client resumes on another.
A search first waits for as long as a spare might take to read what it looks at: 50 ms for a cheap search, and up to 0.7 s for a scan of full segments.
A head that is late or silent is passed over by the same rules. If no holder answers, the gateway refuses retryably, and the client resumes on another.

**Probation.** A gateway that finds a node late, or its pace 2.5 times the usual, tells all nodes. Their searches and small reads then avoid it, and its clients go to another gateway.
That lasts 0.5 s, and four times as long at each relapse, up to 16 s. At most two nodes are on probation, and one more for every twelve in the cluster. `corrow status` shows them as `slow` in `search`.

Load keeps sound nodes silent too, so the times for silence grow under overload, and as the gateway has to wait for a core. That is at most 10 s, and fades within seconds.
A node that has crashed is left at once all the same.

### Cold nodes

After a start, a node [reads ahead](../../docs/skims.md#memory) in the background. Until it has a segment's short skims, another holder searches that segment.
