# The fixed costs of a search

## The roofline

One standard search of 95 billion entries, on 471 nodes of one core with 42 segments each.

| Step | Least | By today's figures, below |
|---|---|---|
| Two round trips: client to gateway, and gateway to nodes | 4 ms | 4 ms |
| The client, and the gateway's own plan and Flight call | | 4 ms |
| The gateway's calls | 471 sends and receives, about 5 ms | 17 ms |
| The gateway's walk over 20,000 segments | Under 1 ms | 22 ms |
| A node's plan, and its set-up for 42 segments | | 2 ms |
| A node's scan: 1.4 GB at 25 GB/s, or a third of that on a skim | 56 or 19 ms | |

So about 50 ms come on top of the scan, though part of the gateway's share overlaps it. That column is scaled up from 24 and 72 nodes.

## Measured

`python -m experiments.gateway.fixed_costs`, with 24 nodes and 42 tiny segments each. Others kept the machine at a load of 60 to 200, and it
has no counter of instructions. So times move by a tenth, and the firm figure is how often a thread waits. CPU ms for a search that finds nothing,
in two runs with 0.4.0's engine, and each row adds to the last:

| | A node | Its waits | The gateway | Its waits |
|---|---|---|---|---|
| 0.4.0 | 0.74, 0.73 | 9.6 | 5.2, 5.4 | 34 |
| The [rules for overload](overload.md), and no review before 100 ms | 0.66, 0.60 | 9.4 | 4.7, 4.2 | 31 |
| A call on an idle node runs on its handler's thread, and calls for help only after 0.3 ms | 0.62, 0.52 | 4.2 | 5.0, 4.2 | 24 |
| The gateway wakes once for a round of small replies | 0.60, 0.55 | 4.3 | 4.5, 4.3 | 17 |

With sketches, in one run:

| CPU ms | A node: nothing | Standard | The gateway: nothing | Standard |
|---|---|---|---|---|
| 0.4.0, run beside it | 0.68 | 1.33 | 4.7 | 6.8 |
| 42 segments a node | 0.79 | 2.28 | 4.4 | 6.5 |
| One segment a node | 0.26 | 0.56 | 2.8 | 4.0 |
| That, on 72 nodes | 0.24 | | 4.6 | |

**The target of 0.1 ms a node is missed,** and the cost still grows with the segments: 13 µs each for nothing, and 42 µs for the standard search.
In a profile a quarter of a node's time is the tables of verdicts for each segment, 15% looking values up in the cache, and 18% the plan.

The guess was that hand-offs led, since the kernel's switches were a third of the first profile. Halving them gained a tenth. The rest is flat:
code that runs once in each search, on cold caches.

| Not built | Why |
|---|---|
| Keeping plans between calls | A search makes one call to a node, and the next search has other cuts |
| Handlers that never block, on the network's thread | A page may wait for a disk, and a snapshot for the catalog. That thread answers pings |

## One gateway, or a tree

The tree was not built. A gateway spends 37 µs on a node and 1.1 µs on a segment, so 40 ms at full size. With 22 branches of 22 nodes, each would
spend 2 ms, for one more round trip of 2 ms. That would gain about 35 ms a search on machines of one core, and no capacity. But a lost branch
would take the finished work of 22 nodes with it, and each level needs its own ledger and hedging. More than half of the gain is the walk, which
could be kept from search to search without a tree. Try that first, if a run at full size shows the gateway in the way.

## Planning

*This was written for [the patches that followed 0.7.0](../experiments/after-0.7.0/README.md), which are not applied.*

On 18 million entries, making and freeing plans was a third of a standard search's CPU. A plan took 0.75 ms, or 1.15 ms from cold caches. By `experiments/index/plan_bench` under Callgrind,
for ten standard searches of detector 58206, seed 851628745:

| | Million instructions a plan |
|---|---|
| Before | 3.28 |
| No set of strings for an expression's inputs, no messages made in case of an error, and fewer calls in the lexer | 2.65 |
| The coarse plan and the open pairs' cuts are made at their first use | 1.96 |

The last step serves a gateway, and a node that reads only picked rows. A node that searches skims still pays about the second figure.

A node also planned anew for every call: each 64 kB of rows, each half second of work, and each roster. It now keeps the plan if it leaves work undone or gives a roster, up to 50 ms of planning in all.
That was not timed apart. With all three, 1,000 events by a cut went from 39 and 41 ms to 32 and 29, and with an interval each from 83 and 88 to 82 and 62, at a load of 140 to 200.
The benchmark, on four detectors of seed 279547936, gave 40 to 57 ms for the dearest wording, and 13 to 24 for `events=`. **The target of 20 ms is missed.**

**One event still costs 2.4 to 5.9 ms there, against 2.** Plans and the search were an eighth of its profile. Most of the rest is gRPC, TLS and the nodes' idle work.
The benchmark's odd figures of 18 to 41 ms are probably its meter's. That charges the last piece of work with any 40 ms in which the idle nodes happen to be busy,
and it charged 25 of 150 calls that did nothing with 34 ms or more. The meter was left as it is.

| Not built | Why |
|---|---|
| Compiling each role's cut at its first use | A fifth of what is left, but compiling is also what refuses a bad cut |
| JSON objects that move their members when they grow | Each growth now copies all that lies below, a third of reading 1,000 picks. That is 0.3 ms |
