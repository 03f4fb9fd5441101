# From 7 nodes to 1,000: the bottlenecks in the order met

The current figures are in docs/scale.md. All machines were virtual, most with one core.

## 1. Idle nodes burnt a quarter of a core (100 processes)

An idle node used 25% of a core at 100 nodes and 7% at 20. A trace showed a storm of `connect` calls. While looking for
the catalog's members, a node opened channels to nodes that ran none, and gRPC redialled each every 200 ms for ever.
Dropping those channels left 1.15% at 40 nodes. gRPC also sized its pools by the machine's cores, 33 threads a process;
it is now told the node's own, and starts 11.

## 2. Overload collapsed (10 machines, 2 billion entries)

A standard search cost a node 30-40 ms, so 50 a second was twice the capacity. We expected a queue. Instead 15 s of
arrivals had not finished after 200 s, nodes had 400 threads, and etcd lost its quorum.

Each call was handed back after 250 ms, done or not, and planned again when it returned. With hundreds waiting, planning
alone filled the core, and the workers had the lowest priority. Each waiting search also woke every 4 ms to look for
stalled nodes, and a client that hedged its first batch started the search twice.

| | 50 a second on 10 machines |
|---|---|
| Time slice counted from arrival; plan on arrival | no end within 200 s |
| Counted from the first turn; plan then; no work before the first batch; refuse at the gateway | all 533 answered, at about 23 a second |

Refusing slices at the nodes was rejected untried: different nodes would refuse different searches, and waste each other's
work. A second skim, of close neighbours, then brought the cost down to where 50 a second had a p99 of 257 ms.

## 3. A user's scans held up the same user's short searches

In mixed traffic the standard search had a p99 of 3 s. A user who had lately run one scan counted as busy, and all that
user's searches went to the long lane. Short and long work are now counted apart. On 40 machines the worst was 245 ms,
though that run had the faster engine too.

## 4. Bulk loading starved the catalog (40 machines)

After six minutes 71 of 280 runs had loaded, and the disks held 563 GB for 155 GB of index. Up to 33 of the 40 nodes showed
as down, though all were running. We suspected etcd's syncs, behind gigabytes of segments; they averaged 14 ms. It was the
processor: etcd shared one core with 33 runnable threads. Leases lapsed, writers abandoned their volumes, repairs began, and
each of those was more commits: 83,000 in seven minutes. Every hiccup also restarted an upload of 29 million rows.

We changed five things at once, so can't say what each gave: a load sits out 20 s of failed writes; a node is down after
10 s, not 5; rebalancing waits while the cluster fills; batches were 40 MB, not 8; and the catalog's members got two cores and
generated no data. The same load then ran in six minutes, at 80 commits a second, with no node down. The feedback itself was
cut later, by [a brake on repair](../decisions/repair-brake.md).

## 5. Repair took the whole network (40 machines)

With two machines destroyed, searches waited 12 s. That is as long as it takes to call a node down, and twice a known stall of
etcd's reads, and we read code for both. The times fitted neither: the run ended 10 s late, so the stall was at its end, when
repair wrote 30 GB in 14 s. The throttle of 200 MiB/s was three times these machines' network. It now scales with the cores.
The 40-machine run was not repeated. At 471 the worst search was 5 s, at the moment of the failure, but the traffic ended only
seconds into the repair, so the cure is not shown.

## 6. The slowest machine (471 machines, 95 billion entries)

We feared etcd's watch, with every commit going to every node, and flat fan-out. Neither stopped us. At 300 machines a member
sent 8 million events for 74 s of processor time, and a search of all nodes took about 0.1 s. So long-lived streams and a
second level of gateways were not built; a count's 0.15-0.19 s at 471 nodes is the most that they could save.

At 50 searches a second the median machine was 60% busy, yet the p99 was 5 s. Our guess was that machines half as fast as the rest
were saturated, since all got equal shares. Gateways now learn which nodes lag, and give them less.

| 50 a second, ten clients | Median | p99, by client |
|---|---|---|
| Equal shares | 0.69-0.86 s | 3.6-5.4 s |
| Weighted, gateways just restarted | 0.62-0.78 s | 3.8-5.4 s |
| Weighted, a minute later | 0.48-0.54 s | 1.1-1.9 s |

This does not prove the guess. Links between these machines are slow to wake after half a minute's rest, and the third run may
just have been warmer; there was no second run with equal shares to tell. The weights stay because they change nothing while
no node lags.

## 7. Left over from the first run at full size

- **The result's size.** 66,000 pairs of 184 bytes cross two hops, 0.1 s of the 0.27. An off-time search returns up to 300 MB.
  Letting a search name its columns would be the cheapest cure.
- **Planning** builds three maps over 22,700 slices for every search, on one thread, before the first call goes out.
- **Writes moved** 3,647 times in the full load, and left 1 TB of 8.2 for the sweeper. A write gives a silent node only 300 ms.
- **Tiny raw records** made one pack and one commit for every batch, nearly half of all commits.

## 8. The second climb

The first run at full size missed four targets of six. Its leftovers were taken in turn, and each step was run on real
machines before the next: 40, then 300, then 10 and 40 side by side, then 471 again. These machines were about twice as quick
as the earlier ones (the old build took 24 ms on 40, against 47), so the comparison below flatters the changes by up to that.

| Bottleneck | Cure | Evidence |
|---|---|---|
| 0.2 ms of the gateway for each call, and several pings for each | [Asio, and fewer pings](../decisions/transport.md) | An empty search of 300 machines: about 100 to 17 ms, with the next row |
| Planning | [One list; remembered holders](../decisions/scatter.md#planning) | |
| The slowest machine | [Hedging against the search's own median](../decisions/scatter.md#stragglers); the weights of section 6 were removed | p99 311 to 42 ms beside a slow machine |
| A node's work | [Pair lists, resident skims and edges](../decisions/pair-lists.md) | 4.5 to 1.6 ms |
| A new snapshot copied on every node | [Shared timelines](../decisions/snapshots.md) | 1 ms to 10 µs |
| The result's size | [Packing and compression](../decisions/client-speed.md#rows) | 226 to 95 bytes a pair over both hops |
| Off-time searches | [The core skim](../decisions/core-skim.md) | 198 to 30 ms a node |
| Writes that moved | Patience that follows the write's size | 3,647 to 106 in the full load |

| 95 billion entries | First run | Second |
|---|---|---|
| Cores in the cluster | 568 | 516 |
| A count; with rows | 0.15-0.19 s; 0.27 s | 0.03-0.07 s; 0.19 s |
| p99 at about 50 a second | 1.1-1.9 s, and 5 s twice | 0.52 s |
| Worst in mixed traffic | 0.99 s | 0.60 s |
| Worst with two machines destroyed | 5.0 s | 0.53 s |
| Off-time | 4.4-6.5 s | 0.9-1.6 s |

We believe that the 5 s after a failure was slices moving to holders which had yet to borrow their edges, over connections
not yet open. Edges are now resident on all three holders and the stall is gone, but nothing was run without that change.

## 9. The link to the client

One script timed the standard search at 69 ms, and the benchmark, a minute later from the same client, at 188. The benchmark
rests between searches, so the guess was TCP's slow start. Wrong: a rest of 0.3 s changed nothing. The gateway did.

| Gateway | Count | Two address columns | All columns |
|---|---|---|---|
| A | 41 | 61 | 89 |
| B | 60 | 102 | 223 |
| C | 48 | 131 | 250 |
| D | 46 | 127 | 249 |

The second guess was HTTP/2's window. A fixed one of 16 MiB gave 243 ms against 262. Then plain TCP from C took 125 ms for
4 MiB, with a round trip of 1.3 ms: that pair of machines simply has 33 MB/s. The manual gives the benchmark's 188 ms.

Not built: taking one result through several gateways at once, or choosing the gateway by measured speed. On this network
either might halve the time; on an ordinary one there would be little to gain.

## 10. A thousand nodes

On one machine the load of 70,000 segments [failed three times](node-size.md). Spread over 34 machines it took 36 s, with two
retries for a busy catalog. So the watch that carries each commit to every node is a cost, but not yet a wall.

## A wrong answer that was not one

One benchmark reported planted pairs missing. It had started 29 s before the last machine finished loading its last run. Run
again on the complete history, it agreed.

## 11. The figures of 0.3.0

These were the manual's figures for that release: its engine of fixed skims, on the default detector.

One standard search with vetoes over **95.1 billion entries** takes **0.19 s**, from submit to the last of its 66,000
pairs, and most of that is the result crossing a slow link. Counting them takes 0.04 s. At 46 such searches a second the
p99 is 0.52 s. [Sizing](../../docs/sizing.md) carries these figures over to a real observatory, and
[performance](../../docs/performance.md) has those for one machine.

![Search time against the number of machines](scale.png)

### Method

- **Machines** were virtual, with one core, 4 GiB and 24 GB of free disk each, but for those named below. Processors
  differ between them by up to a factor of 2. Their network runs through tunnels that use their own cores. A round trip
  takes 1 to 4 ms, and one connection carries from 33 to several hundred MB/s, depending on the pair.
- **Data** came from [the generator](../../docs/detector.md), in runs of 29.3 million events with raw records of 4 bytes. Each machine
  held about 16 GB, four times the memory of a small one. Settings were the defaults. The clusters of 300 and 1,000
  had runs of 330,000 events, and `segment_rows` of 4,750.
- **Clients** were Python with TLS, on machines of their own. The commands are in
  [benchmarks](../../docs/benchmarks.md#on-real-machines). Cut values differ in every search, and results have all columns.
- **The benchmarks checked every answer:** the standard search against the generator's truth throughout its scope, and each
  search against Polars on sample stretches. At full size, 24 more searches across eight run edges agreed with the
  brute-force reference. None was wrong, and none was refused for good. The counts, the searches beside the scan and
  the times by gateway were only timed.
- **Mixed traffic** is [the analysts' mix](../../docs/benchmarks.md#the-traffic), in which a third of the standard searches cover the
  whole history. Live ingest ran beside all traffic, at 63 MB/s, or a tenth of that on 300 and 1,000 nodes.
- **Each figure is from one run,** of 30 to 120 s where it is traffic.

| Nodes | Entries | Segments | Larger machines among them | Commit |
|---|---|---|---|---|
| 10 | 2.05 billion | 490 | 7 catalog members, 2 cores; 1 gateway, 4 | `016a4f8` |
| 40 | 7.73 billion | 1,848 | 7 members, 2 cores; 2 gateways, 4 | `016a4f8` |
| 300 | 97 million | 20,510 | 7 members and 6 gateways, 4 cores | `a589802` |
| 471 | 95.14 billion | 22,736 | 7 members and 8 gateways, 4 cores | `e9626f7` |
| 1,000 | 330 million | 70,000 | 7 members, 8 cores; 2 gateways, 4; the other 991 shared 25 machines of 8 | `f1dd7c4` |

### Whole history

| | Target | 40 machines | 471 machines | At full size |
|---|---|---|---|---|
| Standard search, alone | | 18 ms; worst of 63, 57 ms | 188 ms; worst of 21, 212 ms | |
| Counting its pairs | | 10 ms | 34-69 ms, by gateway | |
| The standard search in mixed traffic of 5 a second | p99 0.5 s | median 18 ms; p99 42 ms | median 0.1 s; p99 0.495 s of 259 | borderline |
| Only those of the whole history | | | median 0.18 s; worst of 94, 0.60 s | missed by 0.1 s |
| Standard searches alone, asked at 50 a second | p99 1 s | median 24 ms; p99 56 ms | median 0.18 s; p99 0.52 s, worst 0.72 s of 1,854 in 40 s | met |
| Mixed traffic while two machines fail | p99 2 s | p99 113 ms | median 0.11 s; p99 0.47 s, worst 0.53 s of 268 | met |
| Off-time search, 2-4 s, within 17.2 m | 5 s | 0.12-0.19 s; the first, 0.95 s | 0.9-1.3 s; the first, 1.6 s | met |
| A search that no skim serves, page caches emptied | 60 s | 12.5 s | 16.1 s | met |
| Standard searches meanwhile | 2x | median 22 to 37 ms: 1.7x | median 117 ms, worst 239 ms | met; see below |
| Loading, all machines at once | | 4.5 minutes | 6.5 minutes | |

- **From 10 to 40 machines a count is flat,** at 9.4 and 9.8 ms. With its rows the search took 12-17 and 18-19 ms in three
  turns each: 1.1x (1.6x in the worst turn), against a target of 1.5x. From a client with a slower link it took
  16-19 and 28-30 ms, or 1.7x, because the result is four times as large.
- **At full size the link from gateway to client sets the time.** The result is 12.6 MB before compression. Through
  different gateways it took 69 to 265 ms; to the slowest, plain TCP needed 125 ms for 4 MiB. Asking for
  [only the two addresses](../../docs/search.md#columns) took 61 to 131 ms.
- **In mixed traffic** the other kinds return up to millions of pairs, and took up to 5.8 s, off-time searches among them.
- **Beside the scan** at full size, searches were quicker than just before it (237 ms), probably because the client changed
  gateway. So only the 40 machines give a clean ratio. The hosts' own disk caches could not be emptied.
- **A flood** by one user took the others' p99 on 40 machines from 72-77 ms to 79-93 ms in three runs: 1.2x at worst,
  against a target of 2x. Those had 7.0 billion entries, and [later code](../decisions/gateway-speed.md#a-lane-for-floods).
  `flood --kinds reactor --rate 30 --seconds 20 --users 100`
- **Live batches** at full size were acknowledged in 69-112 ms, with a p99 of 0.28-0.43 s.
- A node used about 0.7 GB of its own memory, its cache included.

### Failures and repair

On 40 machines a gateway and another node were destroyed. On 471, a gateway and another node were paused for 12 s, and then
a gateway and the catalog's leader were destroyed. The traffic went on through the whole repair, and the longest wait for a
live batch was 1.0 s.

| Two machines destroyed | Volumes to repair | Repair began after | It then took |
|---|---|---|---|
| Of 10 | 32 GB | 35 s | 160 s |
| Of 40 | 45 GB | 35 s | 66 s |
| Of 471 | 47 GB | 50 s | 30 s |

Times are good to about 5 s. Each node rebuilds at the default of 12 MiB/s for each core, and a larger cluster waits longer
before it calls a node down.

On 300 machines the [fault harness](../../docs/testing.md) and the analysts' mix, at 20 searches a second, ran for over a minute while
one node was paused throughout. The catalog's leader, a gateway and another node were killed or paused in turn. Meanwhile
nine of the history's 293 runs, its month, were reprocessed.

| | |
|---|---|
| Violations of the promises | 0 |
| Longest stall of ingest | 1.0 s |
| Standard search | median 39 ms; p99 213 ms; worst of 632, 498 ms |
| Fetch of 200,000 records of 63 kB, of 238,000 (15 GB), to one 4-core client | 33.6 s healthy; 32.5-34.4 s under those faults |

### A thousand nodes

The segments are tiny, so this shows what grows with the number of nodes and segments.

| | |
|---|---|
| Start of all nodes; restart of a gateway | 3 s; 0.4 s |
| Loading 70,000 segments | 36 s |
| Catalog | 28 MB |
| Standard search of everything | 46 ms; worst of 21, 60 ms. A gateway's first: 215 ms |
| The same in mixed traffic of 5 a second | median 47 ms; worst of 67, 422 ms |
| An idle node | 0.3-0.4% of a core |
| Threads, open files and own memory: the median node; a gateway | 19, 210, 77 MB; 37, 1,124, 219 MB |

On one 32-core machine 1,000 nodes start and search, but could not load that many segments: every commit goes to every node.

## 12. Shortlists on 12 machines

The first run of shortlists on real machines: 12 of one core, with 2.5 billion entries of `harsh`. Alone, a warm standard search took
45 ms. At only 5 a second the cluster collapsed, with every node at 100%. No answer was wrong in any run.

| Build | Before the traffic | Rate | Median | Lists built | Calls to nodes | Refused |
|---|---|---|---|---|---|---|
| `197d199` | Every kind once; off-time lists evicted the rest | 5 | 47 s | 17,400 | 120,000 | 0 of 88 |
| `d2a09ef` | Each standard search once | 5 | 66 s | 18,200 | 136,000 | 15 of 80 |
| `af175c8` | Each eight times | 5 | 75 s | 19,800 | 194,000 | 19 of 75 |
| That, with slices kept at home unless it is silent | Each three times | 5 | 4.0 s | 4,900 | 2,800 | 0 of 73 |
| Also the widest margins for a search with vetoes | Each three times | 14 | 12 s | 11,700 | 14,000 | 0 of 141 |
| Also silent only after 0.5 s: the trial build | Each twice | 17 | 0.11 s | 570 | 2,100 | 0 of 169 |
| `d13f405`, which made those proper | Each twice | 15 | 0.06 s | 460 | 1,800 | 0 of 146 |

`d13f405` was measured just before it was rebased onto other work. The first four rows had 63 MB/s of ingest and the rest a tenth of that, so the rows differ in more than the build. `d13f405` then bore
63 MB/s at 5 a second, with a median of 0.13 s.

We first blamed eviction, but the second run collapsed from a cache with room. Asked one at a time, the second search of a kind still made a fifth of
its lists again. We guessed that idle spares had taken over slices of the first, and made the lists away from home. Forbidding that changed
little. Counting lists by node showed one or two nodes making all of theirs again: the 5 ms trial that fits margins had cut them, on those nodes,
below the 3% by which analysts move. With the widest margins the second round made 2 lists, not 786.

Traffic still collapsed. A busy core misses a ping for 40 ms and counts as silent. Its slices go to spares, where they cost a hundred
times as much, and the spares fall silent in turn. The price of a move had been taken from `juno`.

| Fault, at 5 standard searches a second | Trial | `d13f405` | `ca8252b` |
|---|---|---|---|
| One node restarts: the longest wait | 184 s, with two more paused later; 501 of 740 refused | 57 s | 43 s |
| Two slow disks for 20 s | | 94 s, with a restart after it; 9,500 lists | No cascade; see the manual |

What is left is the making itself. A node needs 2 to 12 s for each kind, lists are not stored, and every search of the whole history
waits for it. The runs on 40 machines and at full size were not made, since these did not predict success.

Two traps. One search without vetoes, for the large result, filled the cache and spoilt the trial's restart. And a disk was still
slowed when two machines were destroyed, which spoilt that run.

## The sizing of 0.4.0, moved from the manual

| | | Where |
|---|---|---|
| Index, one copy | 9 to 21 bytes an entry by detector, and about 6 more with the addresses of 63 kB records | performance, 0.3.0 |
| A standard search with vetoes, from shortlists | About 12 ms of one core for each 200 million entries, on `harsh` | scale |
| Ten years' catalog, filled with records alone | 53 MB; a gateway is ready in 1.4 s | 0.3.0 |
| The largest cluster, with an earlier release | 471 machines with 95 billion entries; 1,000 nodes with 70,000 small segments | journal |

| | Three years | Ten years |
|---|---|---|
| Entries; segments | 95 billion; 23,000 | 315 billion; 75,000 |
| Raw records; on disk | 6 PB; 8.7 PB | 20 PB; 29 PB |
| Raw disk for each machine, filled to 80% | 36 TB | 121 TB |
| Index for each machine, four copies | 35 GB | 116 GB |
| `cache_bytes`, at 4 bytes an entry | 1.3 GB | 4.2 GB |
| Entries that each machine searches | 317 million | 1.05 billion |
| Cores for each machine: 50 standard searches a second at 30% load | 4 | 11 |
| A standard search's result, before compression | 13 MB | 42 MB |
