# A billion entries on 240 machines

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

These were the manual's figures before [the run at full size](full-size.md). [tail.md](tail.md) has the causes and the other runs.
Counting the pairs of a standard search of `harsh` took 0.13 to 0.22 s at the median. The p99 was 0.54 s at 30 searches a second. At 50 the cluster collapsed. No answer was wrong.

## Targets

| | Target | Roofline | Measured (searches) |
|---|---|---|---|
| A search that finds nothing | 20 ms | Three round trips, 6 ms | **46 ms** (100) |
| Its CPU: a node's; the gateway's | 0.5 ms | The gateway's about 2 ms | **1.2 ms**; 15 ms |
| Its p99 at 5, 20 and 50 a second, without ingest | | | 0.24; 0.26; 0.30 s (38; 144; 331) |
| Standard counts, 50 a second | p99 0.25 s | 25 ms; 125 a second | **Median 7.2 s, p99 40 s** (1,480) |
| At 30 a second | | | Median 0.20 s, p99 **0.54 s** (744) |
| At 20: the first traffic after the load; later | | | p99 **1.3 s** (514); **0.39 s** (278) |
| Two are paused, one of them the catalog's leader | At 50 a second: p99 0.5 s; none over 2 s | 0.1 s more | At 20: **0.76 s**; 1.1 s (643) |
| Two are destroyed, and repaired | The same | The same | At 20: **0.77 s**; 1.1 s (919) |
| With rows, if under a million, 5 a second | p99 1 s | 0.3 s for a million | **1.8 s** (147 of any size) |
| Mixed traffic, likewise | p99 1 s | | **3.3 s** (205 of any size) |
| Calls beyond one for each node | 5% | 0 | 3 and **17%** at 20 a second, **8%** at 30, **117%** at 50 |
| Beside one user's endless search, at 20 a second | The others' p99 at most doubles | | 1.6 times (321) |
| Ten times the capacity | 80% of the best rate; admitted ones 2 s | | Not run here. An earlier build on five local nodes: **57%**; p99 **2.3 s** |

| In the mixed traffic, of any size | Standard | Low threshold | Off-time | Muon followers | Singles | Picks | Calibration |
|---|---|---|---|---|---|---|---|
| Median; worst, s | 0.18; 0.99 | 0.60; 9.6 | 1.9; 4.9 | 0.21; 2.6 | 0.26; 1.0 | 0.04; 0.19 | 0.05; 0.15 |

The tail is the wait for the slowest machine: half of them answer in 31 ms. In the collapse, busy nodes are taken for lost, and their work is repeated beyond [the budget](../../docs/architecture.md#slow-and-lost-machines).

## Method

- **Machines** were virtual, with one core and 4 GiB; seven had two cores. Hosts stole up to 38% of a core, some lacked AVX-512, and the network's tunnels use the same core.
- **Data** were 19,920 runs of 50 s, each one segment, without raw records. Settings were the defaults. Live ingest ran at 6.3 MB/s.
- **Searches** were [the analysts'](../../docs/benchmarks.md#the-traffic), drawn afresh. All but picks were [audited](../../docs/benchmarks.md#the-audit), at idle priority on the client's eight cores.
  Tables by run had 3,320 rows, about as many as three years have runs. With a row for each of these runs, the p99 at 5 a second was 0.75 s (113 searches).
- **Each figure is from one run** of 8 to 50 s, of commit `7868cf1d`. Most have too few searches for a firm p99. The command is [`./dev bench targets`](../../docs/benchmarks.md#on-real-machines), with
  `--detector harsh --seed 9571 --run-seconds 50 --raw-bytes 0 --live-raw-bytes 6300 --runs-per-correction 6`.
- **The roofline** of a standard count is three round trips, and the engine's measured work spread evenly: 8 ms of each node in the mean, and 18 at the p99.

## Loads

Every machine generated and loaded its own share at once, without raw records.

| | Runs of 50,000 entries, 21 to an upload | Runs of 8.5 million |
|---|---|---|
| Entries; until all are saved | 1.0 billion; 60 s | 2.0 billion; 60 s |
| The median machine's entries a second | 79,000 | 220,000 |
| Disk bytes an entry, over four copies | 172 | About 160 |
| A node's memory afterwards: median; most | 0.6; 0.7 GB | 1.4; 1.7 GB |

## The catalog

240 machines of one core, the voters with two, in ten racks and with default settings. Each loaded 84 runs of 5,000 entries, beside up to ten appends and five small searches a second.
`experiments/catalog/observer.py` timed those, and checked every answer. The first of the two runs had an [earlier build](large-runs.md#240-machines).

| | Target | First run | Second run |
|---|---|---|---|
| All 20,160 runs are saved | 60 s | **94 s** | **121 s** |
| Nodes that seem down meanwhile | None | None | None |
| Appends meanwhile, p99 | 0.5 s | **0.74 s** | **0.76 s** |
| Small searches meanwhile, p99 | 1 s | 0.69 s | 0.56 s |
| All lose power: all are up | 30 s | 12 s | 16 s |
| The first count of all pairs then | 20 s | **25 s** | 18 s |
| A rack and one more node are cut off: all is repaired | No wait beyond the usual 30 s | 39 s | 38 s |
| The longest append meanwhile | | **11.5 s** | 0.75 s |

The voters' processors limit small loads to 210 to 250 a second. Latencies are normal again within 10 s of the last.

| On one busy machine, one run each | Target | Measured |
|---|---|---|
| 200 nodes on ten cores store 20,000 segments: volumes | Under 3,000 | 2,897 |
| They restart: all are up; the first count of all pairs | 20 s | 12.5 s; **26 s** |
| etcd's requests and events in that restart, against 50 nodes | 4 times | 3.2 and 3.5 times |
| 993 listings of ten years' catalog at once: a voter's memory | Under 1 GB | 0.82 GB: 0.46 in etcd, and 0.37 in `corrowd` |
| 20 nodes become 40: the new ones' share of a search's rows | Even | 51%; the busiest node has 1.2 times the mean |

*The manual of 0.8.0 had the same figures. [The run of 0.9.0](where-the-time-goes.md) replaced them.*
