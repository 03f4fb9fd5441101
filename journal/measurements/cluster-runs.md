# The search by sketches on 12 and 240 machines

The question was whether the new engine holds a p99 of 0.25 s at 50 searches a second on machines of one core. It does not, by a wide margin.
The method and the last build's figures are at the end. Both clusters ran side by side for under 40 minutes, for 161 core-hours, while the engine was still changing.
Every run was made once. No profile was taken on the machines, so causes below rest on counters.

Later runs have their own files: [a billion entries on 240 machines](a-billion-entries.md), and [95 billion on 499](full-size.md), which took 481 core-hours with its rehearsal on twelve.

## The plan was wrong about the disk

We planned 176 million entries a machine on 12, and 142 million on 240, from 37 bytes and three copies. From 12 nodes on the index has four copies.
Raw records of 4 bytes took half as much again, so an entry costs about 200 bytes, and 24 GB hold about 100 million. The disks of the 12 filled, and the loads were stopped
at 32 of 72 runs. Each machine loaded its own range of runs, so the history has gaps. A throwaway patch kept the audit's stretches and the picks inside loaded runs.

Loading was slow too: 11 minutes for 0.95 billion on 12, and 15 for 10.1 billion on 240, with 10 to 20% of each core stolen by the host.
The 12 first loaded with a build from shortly before `33258ae`, and the 240 with about that commit.

## Nodes ran out of memory while loading (240 machines)

Every machine but seven loaded through its own node, in batches of 32 MB, with the generator beside it. Within eight minutes the kernel had killed 14 nodes, at 3.3 to 3.6 GB, and more later.

- A quarter of the nodes were then above 2.5 GB. Sketches are read ahead into a cache of half the memory, and a load takes 1.3 GB besides. `2168568` made the default a third. **No load was run since.**
- The first kill has another cause, which is **not found**. No run had been committed, so the cache was empty. The node sat at 1.3 GB, then grew by 60 MB a second for 35 s.
  Our guess is writes from many peers that wait for a slow disk.

## The catalog did not recover (240 machines)

The kills took seats from the machines with two cores, and left four voters, one of them with one core. We then restarted all 240 with a newer build, and made it worse by
a mistake: the data was from before the catalog marked segments as sketched, so the new build began to convert all of it.

For four minutes the voters' machines were saturated, heartbeats timed out, about 76 running nodes stayed down, and repair kept starting and leaving off. Raising etcd's priority did not help. Nor did stopping the
conversion, by filling the disks. We restarted with repair delayed by an hour and nodes down after 40 s, and stopped the voter with one core. Eighty seconds after that restart 239 nodes were up.
Which change did it is unknown. [The brake on repair](../decisions/repair-brake.md) was meant for this, and was not enough. Nothing was lost that the audit could see.

The 12 machines had the same unmarked segments, but no room to convert them.

## Every run on 12 machines

Seconds: median; worst. Traffic is of searches under a million pairs, and "alone" of all. Standard searches unless it says mixed.

| Build | Alone | 1 a second, rows | 2 a second, counted | Other |
|---|---|---|---|---|
| About `a9bc507`, cache of 2.1 GB | With rows 0.32; 25 | 1.4; 4.5 | 0.59; 6.9 | At 10 a second, 154 searches had not ended after a minute. Mixed at 1 a second: 0.92; 31 |
| The same without skims | Counted 0.34; 2.0, and 0.29; 1.0, not audited | 0.99; 4.1 | 7.4; 32 | |
| `2168568`, cache of 1.4 GB | Counted 0.29; 1.8 | 0.92; 3.2 | 2.6; 11.5 | 1.2 a second through a pause, a cut and a restart: 0.99; 10.2 |
| `2c8b908` | Counted 0.32; 1.3 | 3.1; 7.7 | 1.6; 8.3 | Mixed at 1 a second: 0.54; 6.5. At 5: 3.3; 28. 1 a second through slow disks and two lost machines: 0.69; 6.1 |

The runs differ more by their draws than by their builds: the first of `2c8b908` in traffic drew five searches of over a million pairs, and that of `2168568` none.
**So they don't show that either change gained anything.**

## What the counters showed

1. **The scan is five times its roofline in CPU, and twelve in time.** A search costs a node about 110 ms (65 to 220, by machine), against 22, and tests each row twice.
   The slowest machine sets the time. The tunnels, the host's agent and stolen time take about as much of the core as the node does.
2. **Skims evicted sketches.** In the first build 41 searches made 1,033 skims, and the caches went from 7 to 19 GB. Once they were full, 39 GB were read again in 90 s.
   `skim_after` counted pages, so making began at the fifth search, and took a search from 0.27 s to 0.7 to 1.5 s. `2168568` and `2c8b908` changed both.
3. **A wrong guess:** we concluded that skims only hurt. Without them, 2 a second was the worst run of all. But in the last build they served only 1% of the rows tested, since the cache was soon full.
4. **Hedging multiplies the working set.** One home for each segment needs 11 to 13 bytes an entry. Without any skims the caches still grew to 21, and on 240 machines from 9 to 28 in 100 s.
   There `slice_calls_hedged` reached 80,700 beside 41,000 `slice_calls`, and 256 GB were read. At 5 a second another 436 GB were read in 85 s. A hedge sends work from a busy node to a
   spare that must read 30 MB a segment first. In the flood on 12 machines each node read 50 to 100 MB a second. This is the first thing to mend.
5. **One search in ten has millions of pairs,** and one node tests most of their exact rows, probably in the detector's shower. Counting takes 1 to 3.5 s, and rows 10 to 25 s. Other searches need that node too.
6. **Columns that are not read ahead** cost the first searches that use them 0.3 to 1.3 GB of reads in all, and up to 2 s.

## The flood

Single tries of counted standard searches from 32 users, not audited, and with no live run beside them.

| Asked | Finished a second | Their median | Refused |
|---|---|---|---|
| 3 a second for 10 s | 2.3 | 1.9 s | None |
| 30 a second for 40 s | 1.6 | 20 s | 1,079 of 1,172, in 14 ms |
| 1 a second for 5 s | 1.6 | 8.1 s | 1 of 5 |
| 1 a second for 10 s | 3.1, with the backlog | 1.2 s | None |

It does not collapse, but it admits about 30 searches more than it can serve at once, and they wait for 20 s.

## Against 0.4.0

These runs don't compare directly. 0.4.0's manual gave 40 ms for a repeated search of 207 million entries a machine, and a p99 of 0.33 s at 15 a second, but for six searches whose limits
moved by 3%. Its first of a kind took 2.2 s, the whole mix at 5 a second had not ended after 145 s, and a restart held searches for 43 s. It was not run with today's draws.

## Not run

95 billion entries; 200 million a machine; 40 machines; 50 searches a second; faults in mixed traffic of 5 a second; repair on 240 machines; a tree of gateways; a pass shared by searches.

## How long to wait before a hedge

A search bore with a slow node for 0.1 s, taken as the cost of reading a sketch elsewhere. These machines read sketches at 50 MB/s, so a full segment's takes 0.67 s.
The wait now follows the search's largest segment. Both builds ran on 30 machines of one core with 29 million entries each, at two counted standard searches a second for 25 s.
The flat wait is `8ce238a`. All 296 answers were right. The turns, in order:

| Wait, seed | Median, s | p90, s | Worst, s | Hedged calls | GB read |
|---|---|---|---|---|---|
| Flat, 1 | 0.36 | 1.22 | 2.10 | 653 | 12.3 |
| By segment, 1 | 0.24 | 0.66 | 1.68 | 0 | 1.9 |
| By segment, 2 | 0.26 | 0.78 | 3.14 | 0 | 1.7 |
| By segment, two paused | 0.26 | 1.14 | 2.29 | 19 | 2.8 |
| Flat, 2 | 0.54 | 2.18 | 4.40 | 830 | 13.7 |
| Flat, two paused | 0.27 | 0.96 | 2.16 | 77 | 2.9 |

It costs something. In a pause's first seconds searches took up to 1.8 s in place of 1.0, though the flat wait's spares were warmer. Two searches of over a million pairs took
3.1 and 2.1 s in place of 1.3 and 0.8. There were two healthy pairs of turns, not three, and the storm of 240 machines did not recur on 30, so the cure is unproven at that size.

## Method

| | 12 machines | 240 machines |
|---|---|---|
| Entries; for each machine | 0.95 billion; 79 million | 10.1 billion; 42 million |
| Settings that differ from the defaults | No sweeping or recoding | The same. No repair or rebalancing, and a node is down after 40 s |
| Also | Four disks were too full to take writes | Seven machines had a second core, and 2 GB of cache |

- **Machines** were virtual, with one core and 4 GiB. Their speeds differ by up to a factor of 2, and their network runs through tunnels on that same core. The client had eight cores.
- **Searches** were [the analysts'](../../docs/benchmarks.md#the-traffic), drawn afresh. About one standard search in ten returns over a million pairs; it runs in the traffic, but the tables leave it out.
  Live ingest ran beside all traffic, at 6.3 MB/s.
- **Answers** were [audited](../../docs/benchmarks.md#the-audit), except in the last table. The history had gaps between runs, and the audit was patched to keep out of them.
- **Each figure is from one run** of 15 to 115 s, with so few searches that the worst stands for the p99. The commit is `2c8b908`, or `2168568` where marked *.
  The commands are in [benchmarks](../../docs/benchmarks.md#on-real-machines), with `--detector harsh --seed 7 --run-seconds 29300 --raw-bytes 4 --live-raw-bytes 6300`.
- **The roofline** of a standard search is 7 bytes an entry at 25 GB/s, and two round trips of 2 ms. Those speeds were not measured again on these hosts.

## Searches

| Median; worst (searches) | Target | 12 machines | 240 machines |
|---|---|---|---|
| Roofline of a standard search | | 26 ms, or 45 a second | 16 ms, or 85 a second |
| Standard, counted, alone, large ones included | Twice the roofline | 0.32 s; 1.3 s (40) | 0.28 s; 1.9 s (25) |
| The first after a start | | 0.82 s | 0.60 s, not audited |
| Standard with rows, 1 a second | p99 0.25 s at 50 a second | 3.1 s; 7.7 s (29) | 1.1 s; 3.5 s (13) |
| Standard, counted, 1 a second | | | 2.4 s; 12 s (17) |
| The same at 2 a second | | 1.6 s; 8.3 s (52) | |
| The same at 5 a second | | | 25 s; 45 s (101) |
| Mixed traffic, 1 a second | | 0.54 s; 6.5 s (17) | |
| Mixed traffic, 5 a second | p99 1 s | 3.3 s; 28 s (73) | |

No rate holds a p99 of 0.25 s. A standard search costs a node about 110 ms of CPU for its 79 million entries. Under load, work moves from slow nodes to
spares, which must first read its [sketches](../../docs/skims.md). Those then outgrow the cache, and are read again and again.
Since these runs, searches wait longer before they move work. On 30 machines at two searches a second, that [took the median](cluster-runs.md#how-long-to-wait-before-a-hedge) from 0.36 and 0.54 s to 0.25 s.

## Failures

The target is a p99 of 1 s in mixed traffic of 5 a second. The healthy cluster misses that already, so these had about one counted standard search a second.
None was refused, and none waited out its fault, but the cut was too short to show that.

| | Median; worst (searches) |
|---|---|
| Two of 12 machines are destroyed | 0.75 s; 2.2 s (26) |
| Two are paused for 16 s * | 1.6 s; 10 s (16) |
| Two are cut off for 4 s or more * | 1.0 s; 3.5 s (23) |
| Two disks slow to 20 operations and 2 MiB a second, for 22 s | 1.1 s; 6.1 s (17) |
| One node restarts * | 1.0 s; 4.9 s (21) |
| Two of 240 machines are destroyed | 1.3 s; 4.1 s (27) |
| Then mixed traffic of 1 a second, without those two | 0.52 s; 3.1 s (17) |

## Other limits, on 12 machines

| | Target | Measured |
|---|---|---|
| All start with empty page caches | Twice the time to read the sketches | 12 s until each had read its 0.6 GB. The disks' own speed was not measured |
| Ten times the load, for 40 s | 80% of the best rate; quick refusals; normal within 5 s | 1.6 finish a second, of about 3. Refusals take 14 ms, p99 99 ms. At most 279 threads and 1.8 GB. Still slow after 10 s |
| A search that finds nothing | 0.1 ms of CPU a node | 0.7 ms, and 3.5 ms of the gateway. It takes 13 ms, and 81 ms on 240 machines |
| 45 million pairs to one client * | 70% of a link of 660 MB/s | 1.9 to 2.0 million a second: 400 MB/s once unpacked |
