# Performance of 0.8.0 on one machine

These figures are of 0.8.0's engine.

A standard search that the nodes have never seen costs about as much CPU as a C++ loop over a skim held in memory: **1.2 times less on the median detector, and 1.9 times more on the worst.**
The target is 10 times less, and the other targets for searches are missed too. Against 0.6.2, it costs 43 times less on the median detector, and 1.4 times less where it gains least.

The machine is a virtual one with 32 cores and AVX2, on which several clusters ran side by side, at `08c19bfb`. Costs are the nodes' CPU time, with 10 bytes of cache an entry.
Each search was drawn afresh, asked once and checked. A figure is the median of three turns.
[Benchmarks](../../docs/benchmarks.md) has the method, [the journal](index-timed.md#timed-again-at-08c19bfb) the commands and every run, and [scale](../../docs/scale.md) the runs on real machines.

## Against the better loop

A gain below 1 means that Corrow is dearer. Standard searches ran on eight drawn detectors of 80 million entries, and the others on four of 30 million.
At these sizes fixed costs and first reads weigh more than at the targets' 300 million.

| Search | Gain: median detector | Worst detector | Worst turn | Target: median; worst |
|---|---|---|---|---|
| Standard | 1.2 | 0.52 | 0.38 | 10; 3 |
| Low threshold | 1.4 | 0.58 | 0.52 | 2; 1 |
| Bi-Po | 0.66 | 0.47 | 0.41 | 2; 1 |
| Li-9 | 0.82 | 0.40 | 0.31 | 2; 1 |
| Muon followers | 0.83 | 0.47 | 0.45 | 2; 1 |
| Singles | 0.61 | 0.42 | 0.27 | 2; 1 |
| Off-time | 0.55 | 0.53 | 0.40 | 2; 1 |
| Shifts | 0.94 | 0.64 | 0.44 | 2; 1 |
| Windows of hours | 0.31 | 0.22 | 0.21 | 2; 1 |
| In a burst, with vetoes | 0.21 | 0.077 | 0.039 | 2; 1 |

On the same standard searches, 0.6.2's median gain is 0.043, and 2 of 96 were cut off at 8 s. Its other kinds were timed only [on other detectors](index-timed.md#other-kinds).

## Other costs

| | Now | Target | 0.6.2 |
|---|---|---|---|
| A standard search on `juno`; on `harsh`, for each entry | 0.29 ns; 0.59 ns | 0.02 ns; 0.05 ns | 5.8 ns; 31 ns |
| One event by number, over all turns | 2.0 to 41 ms | 2 ms | 830 to 1,230 ms, on other detectors |
| 1,000 events | 30 to 53 ms | 20 ms | Cut off at 2 s, on other detectors |
| A load, for each entry | 0.65 to 1.5 µs: 5% to 46% more than 0.6.2 | 25% more; missed on four of ten | 0.45 to 1.1 µs |
| Index on disk, an entry a copy | 23 to 67 bytes: 5.7 to 7.8 more than 0.6.2 | 8 more | 18 to 60 bytes |

The journal has figures from a busy machine for [rows, histograms, cut flows, live time and sweeps](../decisions/sinks.md), and for [a search's fixed costs](../decisions/fixed-costs.md).
Mixed traffic and smaller caches were [last measured on 0.5.0](performance-0.5.0.md).

## Measured only on 0.3.0

[The figures of 0.3.0](performance-0.3.0.md) cover DuckDB and Polars, the examples, each form of search, floods, faults,
fetches, ingest, files, many nodes and the catalog. They are for the default detector, and have not been measured again.

### Good-run lists

Their cost is [among those figures](performance-0.3.0.md#good-run-lists).
