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

## Planning, after 0.7.0

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md). Only their changes to the lexer and to an expression's inputs were taken over, in 0.9.0.*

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

## With the one pipeline (0.9.0)

A standard search of 100 million entries on five nodes should cost 5 ms, and 12 ms were fixed. The targets were 0.2 ms a node and 0.02 ms a segment.

`experiments/gateway/small_costs.py` times whole nodes on tiny segments of the balloon and modules detectors: six segments, or 126. Five nodes and the client shared two cores, on a machine at a load of 20 before and 120 after,
so each call starts on cold caches and times move by a quarter. Idle work is subtracted. CPU ms for one count:

| The search | A node: before | After | The gateway: before | After | All: before | After |
|---|---|---|---|---|---|---|
| No run in scope | | | 1.0 | 0.8 to 1.1 | 1.0 | 0.6 to 1.2 |
| One cut that passes nothing | 0.35 | 0.29 to 0.34 | 2.3 | 1.7 to 2.2 | 3.7 | 2.9 to 3.6 |
| Standard ones of modules, made to pass nothing | 1.17 | 0.67 | 4.7 | 2.8 | 9.4 | 5.5 |
| The same with the last skims and joins, at a load of 300 | | 1.08 | | 3.3 | | 7.6 |
| The same on balloon | 2.0 | 1.0 | 5.9 | 2.7 to 3.4 | 13.9 | 6.9 to 7.4 |
| Each further segment: one cut; a standard search | 0.011; 0.107 | 0.005 to 0.013; 0.020 to 0.032 | | | | |

**The segment's target is about met, and the node's is missed.** A call that plans next to nothing already costs 0.3 ms here. The gain for a segment is the pipeline's, which makes no tables of verdicts.

### Send the plan, or make it cheap?

A plan took 2.5 million instructions without the coarse pass (`experiments/index/plan_bench` under Callgrind, on 47 standard searches). Of those:

| Share | Was | Now |
|---|---|---|
| 22% | Compiling | A cut that roles share is compiled once. Operands and maps lie on the stack |
| 17% | Bracketing each calibrated limit by plain ones, with four bisections of interval estimates | Gone, with its operator. `implied()` works back through sums, factors, squares and roots in one pass, when asked |
| 14% | Limits that `where` sets on one member, by bisection, even for `prompt.module == delayed.module` | The same one pass |
| 13%, within the others | Sets of strings, to list an expression's inputs or ask whose they are | Walks of the tree |
| 7% | JSON. An ordered object that grows copies all below it | The port's own parser, which moves |
| 4% | Copying a class's tree for each use | Unchanged parts are shared |

Rows two to four and the last brought it to 1.29 million. The first and fifth came later, and were not counted apart. The gateway's own node now uses the gateway's plan, which is one plan in six on five nodes.
It is found by a random id and lives only as long as its search, so no search gains from another.

Sending the compiled plan was not built, so this is an estimate. It would spare a node all but about a sixth of what is left, or 0.3 to 0.5 ms here. At full size a node has 40 segments and 8 ms of work, so that is 5%.
For it, every type in a plan would need an encoding: kernels by name and instruction set, trees for the proofs of skims, tables, scopes and shifts. And the JSON path would stay, for mixed releases. Sending the parsed search would gain half as much.

Removing the brackets briefly broke sweeps, and the drawn test of shared sweeps showed it. A ladder had relied on the rule that one plain limit implies another only if both hold the same term.

A call that plans slowly, as for a million intervals, used to spend its whole time on that and do one step. It now works for at least four times as long as it planned.

### The rest is flat

No function has over 2% of an empty search, but for the kernel's switches at 13 to 18%. Of the gateway's millisecond with nothing in scope, gRPC, the kernel and Corrow's own code each take a quarter.

| Found by `strace` | Done |
|---|---|
| The door called its own node, and waited, before each search: three hand-offs | Gone with the new admission |
| Each call read the process's CPU clock twice, which walks all threads | Likewise |
| The watcher of arriving messages woke every 5 ms for a second after any call | It sleeps unless a call waits for a message |
| Four writes to the client: the schema, an empty batch, the report and the status | The last two are one. The empty batch is promised, and is the client's sign of life |
| A second runner was woken after 0.3 ms, at about 0.1 ms each time | After 1 ms. The gain is below this machine's noise |

| Tried | Effect |
|---|---|
| gRPC without its event engine, in the nodes alone | None: 1.19 against 1.13 ms, twice |
| Linking jemalloc statically, since finding its thread's cache is 4% of planning | conda-forge has no static build |

A page's reader is still made anew, since it costs no read. What a search has learnt stays in its plan from page to page: the order of its tests, and the size of its batches. Choosing a segment's layers takes 15 us a page.
