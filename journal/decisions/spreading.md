# Spreading, hedging and admitting a search on hundreds of machines

## The problem

On 240 machines of one core, with almost no data, a count took 93 ms alone, and at 20 a second its p99 was 14 to 26 s while the nodes were 70% idle.
Each search was started twice, and made 880 calls for slices where 240 would do. Reading the code showed five things that grew with a delay:

| Who | By the clock |
|---|---|
| The client | Asked a second gateway after 20 ms. The first needed longer than that to walk the segments |
| The gateway's record of health | Pinged every node whose call was 12 to 100 ms old, and again every 50 ms. With 240 gateways that is up to 4,800 pings a second for each node |
| The gateway | Asked every node about its call at 0.3, 0.6 and 1.2 s |
| The gateway | Hedged every call whose ping was late, though it was its own core that had kept the answer waiting |
| The gateway | Put the slices of several slow nodes into one hedge. The first of them to answer cancelled it, and the others' went out again |

One fact shaped the design: **with hundreds of gateways, each knows next to nothing.** At 50 searches a second, each of 900 has one every 18 s.
So a cache of the walk for a snapshot would hardly ever be hit under live ingest, a record of slow nodes has expired, and most connections are not open yet.
A node sees every search, so what must be learnt is learnt there, or from the other calls of the same search.

All local figures are from single runs on a machine that others kept at a load of 60 to 140. Its kernel can't delay a link, so none has a real network's round trips.

## One budget

| Option | |
|---|---|
| A budget for each search | On paper. Five per cent of seven calls is none, and two failed nodes need many |
| In shares of work, not in calls | On paper. One node's slices had 25 to 35 spares on 48 nodes, so that would hide most calls |
| Calls, for each gateway, with a fixed burst of 32 | Built first. The first of two paused nodes used it up, and the second waited to be lost, at 0.4 s |
| The same, with a burst of one search's calls | Chosen |

A node that is lost is left whatever the budget, and that runs it into debt. The budget also earns a call a second: on seven nodes a debt would otherwise last 90 searches.
[An earlier entry](../bugs/k19-cold-spares.md) rejected a budget, since 240 bursts bound little. They come to one more search for each gateway, once.

First calls no longer start pings. A search has three questions, and one for each 50 calls, whenever its age has grown by half. They go first to the calls that stand out.

A reply still has one tally, so the first spare to answer cancels the late call. But each hedge now holds the slices of one call only, so nothing else is cancelled with it.
A tally for each slice would cost the gateway 20,000 merges in every search. Holding spares' replies until they cover the late call would only protect a call that is already judged poor.

The wait before a move was 0.67 s for full segments, the time to read a sketch. Asking spares whether they are warm would not do, since warm for one search is cold for another.
The other replies already tell how much a search looks at, so the wait is 100 times their work for a slice, from 0.1 s up to the old figure.

With the budget's check taken out, `BudgetTest` makes 3,216 and 3,228 calls where 2,880 are needed, and 3,124 allowed.

## The gateway's cost

`energy < -1` on 48 nodes with 19,255 segments, 150 searches in turn. The gateway's CPU includes its own share as a node, which was 3.0 to 4.6 ms.

| | Calls that it makes | The gateway's CPU, ms | Less its own share |
|---|---|---|---|
| Before | 48 | 34.8 | 30.3 |
| Bundles, and replies without empty slices | 48 | 11.1; 11.1 | 8.1; 8.0 |
| And branches (chosen) | 7 | 9.3; 8.9; 10.5 | 6.0; 5.8; 7.0 |
| [Fewer nodes](../../experiments/gateway/fewer-nodes.patch), with branches | 6, for 31 nodes | 11.9 | Not known: its share differs |

The profile was all cache misses: a list entry of 136 bytes for each slice, visited five times in the order of the nodes. Trimming that code could not have helped.
Now all slices of one node are one entry, until its call fails or comes back with rows. Two passes over the timeline are left, of about 2.5 ms in all, and are not cached, for the reason above.

**Fewer nodes lost.** Covering all volumes still took 31 nodes of 48, so the gateway saves a third of its calls, and the others work half as long again, from spare copies.
Branches save six sevenths here, and 29 in 30 on 900 nodes.

| A head that | |
|---|---|
| Runs a search of its own over its branch | On paper. It would merge tallies, but needs a plan, a ledger and hedges of its own |
| Is the same for all gateways | On paper. It would know its leaves well, but 50 searches a second would take a third of its core |
| Only passes bytes on, and differs by gateway | Chosen. All decisions stay in one place. A gateway needs 30 connections on 900 nodes, and a head 30 |

A head sends replies ahead only when half have come and as long again has passed. At fixed intervals, overload would have brought nearly one message for each leaf back.

## The door

Under overload 100 calls of 110 ms were let in, so those admitted took 41 s. Now the work ahead counts too.

| How to know a search's cost at the door | |
|---|---|
| From the books | Not built. It needs the plan, and a model of every engine |
| Run one slice first | On paper. A refusal would cost 3 ms more |
| Each node remembers it by the search's text without its numbers | Chosen. A new shape costs the mean. A low threshold passes for the standard search that it looks like |

## Homes by rows

The first slot of a volume was its segments' home. [Dealing along the timeline](homes.md) is even, but unstable. Prices are both: they only rise from 0, so near inputs give near prices.
The busiest node against the mean, with 20,000 segments in volumes whose sizes differ fourfold (`homes_test.cc`):

| Nodes | First slot | Prices |
|---|---|---|
| 12 | 1.26 | 1.020 |
| 240 | 1.53 | 1.020 |
| 900 | 1.94 | 1.048 |

Seven segments fewer at the start and seven more at the end moved 57 homes. A deal takes up to 40 ms, so a node skips it while nothing has changed. The 48 nodes above came to 1.020.

## Together

`./dev bench targets`, with all answers right. Sixteen nodes and their clients on eight cores, 4 million entries, 50 standard searches a second for 6 s:

| | Median | p99 | Calls for slices | Hedged |
|---|---|---|---|---|
| Before | 11 s | 27 s | 61.4 | 19.2 |
| After | 0.11 s | 0.33 s | 17.7 | 0.08 |

The first sign of life now has 0.15 s, not 20 ms. That was changed together with the rest, so its own gain is not known.

| Other runs | |
|---|---|
| 36 nodes, 20 counts a second | p99 0.12 s, and 0.03% more calls than nodes |
| Two of them killed; two paused | p99 0.90 s; 0.70 s. One of the two led the catalog, and appends waited 1.1 s for the election. From 3 s after the fault the worst was 0.3 s |
| Five nodes on four cores of their own, beside an endless search | p99 86 ms, against 87 |
| The same at ten times their 80 a second, for 15 s | 57% of the best rate; admitted p99 2.3 s; refusals 10 ms; none refused 5 s later |

On [240 real machines](../measurements/large-runs.md) the collapse has gone: at 50 empty searches a second the p99 fell from 36 s to 0.45 s, and the calls from 3,262 to 247.
But one search alone took 45 ms, against 62 before and a target of 20, and the p99 at 5 and 20 a second was worse: 0.33 and 0.76 s, against 0.12 and 0.19.
The hosts differed, and stole more time. Branches may have a part in it too, since each new head first opens its connections. The two were not told apart; `CORROW_NO_BRANCHES` in the patch above would do that.

A second local run, on 30 nodes with two paused, had a p99 of 0.54 s on a named snapshot. A gateway that has not met a paused node needs 0.1 s to ask and 0.1 s more of silence, and more if that node is a head.

The overload misses. Five nodes refuse 750 searches a second, at about 1 ms each, which is a fifth of their cores. On 240 nodes a refusal is the same and a search 48 times as much.
Questions about late calls came to 2.6 to 4 for each admitted search there, so on few nodes they are far beyond 5% of the calls, though they repeat no work.
The slowest admitted searches, up to 10 s, all came in a flood's first seconds. Probably they were those of the scripted users, whose ninth call puts them in the lowest lane.
