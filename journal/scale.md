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
cut later, by [a brake on repair](repair-brake.md).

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
| 0.2 ms of the gateway for each call, and several pings for each | [Asio, and fewer pings](transport.md) | An empty search of 300 machines: about 100 to 17 ms, with the next row |
| Planning | [One list; remembered holders](scatter.md#planning) | |
| The slowest machine | [Hedging against the search's own median](scatter.md#stragglers); the weights of section 6 were removed | p99 311 to 42 ms beside a slow machine |
| A node's work | [Pair lists, resident skims and edges](pair-lists.md) | 4.5 to 1.6 ms |
| A new snapshot copied on every node | [Shared timelines](snapshots.md) | 1 ms to 10 µs |
| The result's size | [Packing and compression](client-speed.md#rows) | 226 to 95 bytes a pair over both hops |
| Off-time searches | [The core skim](core-skim.md) | 198 to 30 ms a node |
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
