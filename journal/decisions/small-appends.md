# What a small append and a node at rest cost

**The problem.** An append of five rows cost about 60 ms of `corrowd`'s CPU and as much of etcd's, on twelve nodes. On an overloaded machine the fault tests' writer saved under 100 batches in 120 s.
The target was a quarter, and under 0.5% of a core at rest. **Both are missed,** but for a node without a vote.

All figures are from three cores of a shared virtual machine, where the same binary's CPU time varied twofold with the other load. So runs alternated, and context switches were counted too.

## Where it goes

No function has over 2% of the profile, and a quarter is the kernel's switching. The cost is the number of messages: an append woke threads 2,000 times. By thread, of 37 ms of `corrowd`:

| Step | Messages and syncs | ms |
|---|---|---|
| Nine voters' nodes each watch five members | 45 gRPC messages | 15 |
| Ten fragments of the pack, four copies of the segment, and the memo on seven machines | 21 calls, 28 syncs | 7 |
| The gateway's own work, and Flight | | 6 |
| A roll call before anything is stored | 21 gRPC messages | 5 |
| Relays, and what a node does at rest | | 4 |

**Wrong guesses.** We blamed the watch for most of it, but with one stream in place of five, and no roll call, `corrowd` still switched 594 times for 798. We then blamed the threads that shield a node from a
hung disk, which a node with one disk does not use.

## What was changed

| Change | Why it is safe |
|---|---|
| The next batch of a run needs no roll call, if this node's copy shows its writer and has changed within 2 s | The commit is guarded. On a stale copy the batch fares as one that came sooner and was slow. The 2 s keep a node that is cut off from storing anything |
| A batch takes along those that are stored and wait behind it on the same node. The client keeps a MiB of batches on one node | Each has the checks that it would have alone, and its own label. One that fails a check is judged in its turn |
| etcd gets a thread for each four cores, and had four | |
| The leader's node reads the members every 2 s while all follow, databases are compared every 5 s, and a roll call spares the watch its probe | Any change still reads the members first |
| gRPC sends no pings to size its window. The memory is looked at as often as it could fill | |

Two runs of each, in turn. CPU in ms, and switches in brackets.

| | Before | All but etcd's threads | All |
|---|---|---|---|
| An append: `corrowd` | 51, 57 (850) | 45, 35 (710) | 37, 34 (690) |
| An append: etcd | 57, 67 (1,230) | 44, 33 (830) | 29, 26 (470) |
| Pipelined: `corrowd` | 52, 44 (750) | 30, 24 (490) | 23, 23 (480) |
| Pipelined: etcd | 56, 49 (960) | 26, 20 (470) | 18, 17 (270) |
| At rest, for each of the twelve nodes and each second: `corrowd` | 22, 21 | 18, 15 | 18, 14 |
| The same: etcd | 35, 34 | 35, 28 | 25, 22 |

A later run of `./dev bench appends`, on nine cores at a load average of 400, was worse: 51 and 44 ms, or 28 and 19 pipelined.

The roll call alone was 140 of etcd's switches, and 35 of `corrowd`'s. A node without a vote rests at 0.5% of a core, from 0.7%. A voter's takes about 2%, and its etcd 3%.

## Not done

| Option | Why not |
|---|---|
| Three streams, and two more once one lags | A paused member would hold up commits and `latest` for about 0.2 s, to gain a seventh |
| Only three voters watch etcd, and the others follow them | It gains a fifth by arithmetic, and only in small clusters. Under overload, hedges would wake them all |
| Heartbeats every 100 ms, for 50 | About 5% at rest by arithmetic, and a stall of 0.3 s would cause an election |
| The client merges small batches | It would have to repeat the cluster's checks of each batch's times |

A quarter needs fewer parties to each append: small records inside the segment, and one message that is both the commit's witness and the memo.

## Many nodes

48 nodes on about two free cores loaded 4,821 segments in 59 and 62 s, for 132 s of CPU. Before, that took 108 s and 249 s of CPU. The quorum held, and no node was marked down. The new homes and format have their
part in that, and it was not measured apart. 200 nodes were not run.

## The fault tests' writer

It is one closed loop beside ten others, and makes about two calls for each batch that it counts. Each call is a chain of wake-ups that all queue for a core, so only the CPU bounds it.
It was not slower than on 0.8.0. The three ran side by side, each with its seven nodes and its clients on one core, for 30 s:

| | 0.8.0 | Before | Now |
|---|---|---|---|
| The median append | 2.07 s | 1.44 s | 0.64 s |
| Batches counted | 9 | 11 | 16 |

So 100 batches in 120 s need about a core and a half for that one test.
