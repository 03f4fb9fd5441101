# Performance of 0.5.0 on one machine

A standard search that the nodes have never seen takes 1.8 to 8.4 times less CPU than in 0.4.0. On 300 million entries it takes 0.5 to 1.6 s of CPU,
which is **1.2 to 2.1 times as much as a C++ loop** over a skim held in memory. The target is 5 times less, and most other targets are missed too.

The machine is a virtual one with 32 AMD EPYC cores (AVX2) and 125 GB, on a host with other tenants. It ran three benchmarks side by side, on ten cores each.
The code is that of `8a0aa65`, with 10 bytes of cache an entry. Costs are the nodes' CPU time, and every answer was checked. Each detector ran once,
with six standard searches and three of each other kind, so no skim had been made. A figure can differ by a third between runs.
[Benchmarks](../../docs/benchmarks.md) has the method, [the journal](search-timings.md) every run, and [scale](../../docs/scale.md) the runs on real machines.

## Against the better loop

A gain below 1 means that Corrow is dearer. The first two rows are from seven drawn detectors of 300 million entries, and all others from eight of 40 million.
`./dev bench detectors --seed 935417 --entries 4e7 --baseline OLD/bin` draws them; the large runs add `--entries 3e8 --rows standard` and name them with `--detectors`.

| Search | Gain: median detector | Worst | Target | Cost by roofline: median | Worst |
|---|---|---|---|---|---|
| Standard, 300 million | 0.60x | 0.49x | 5x: **missed** | 5.6x | 17x |
| The very first after a start | 0.31x | 0.23x | | 14x | 35x |
| Standard | 0.51x | 0.28x | 5x: **missed** | 7.3x | 23x |
| The same with 14 bytes an entry | 0.53x | 0.46x | | 8.2x | 27x |
| Low threshold | 1.4x | 0.40x | 2x: **missed** | 9.5x | 33x |
| Bi-Po | 0.48x | 0.18x | 2x: **missed** | 12x | 24x |
| Singles | 0.23x | 0.13x | 2x: **missed** | 4.4x | 17x |
| Muon followers | 0.82x | 0.55x | 2x: **missed** | 2.7x | 5.0x |
| Li-9 | 0.51x | 0.30x | 2x: **missed** | 4.8x | 21x |
| Off-time | 0.46x | 0.21x | 2x: **missed** | 25x | 120x |
| Shifts | 0.59x | 0.40x | 2x: **missed** | 18x | 82x |

## Other costs

| | Median detector | Worst | Target |
|---|---|---|---|
| Counts of dense pairs, by 0.4.0's without lists | 0.49x | 0.80x | 1x: met |
| A search in a burst, likewise, on three detectors | 4.7x | 4.9x (81 ms) | 1x: **missed** |
| Rows in place of a count, for each pair | 5.5 µs | 12 µs | 0.3 µs: **missed** |
| A histogram, by the count | 0.94x | 1.9x | 2x: met |
| A cut flow | 1.5x | 4.3x | 2x: **missed** on two |
| Live time | 5.7x | 16x | 2x: **missed** |
| A sweep of 100, by one search | 1.7x | 2.1x | 5x: met |
| Live time for 10,000 shifts | 11x | 22x (3.1 s) | 5x: **missed** |
| Mixed traffic of 5 a second: p99, the slowest of about 30 | 0.23 s | 0.72 s | 0.1 s: **missed** |
| The same on the two dirtiest | 0.32 s | 0.55 s | 0.25 s: **missed** on one |
| Half the memory | 2.0x | 3.05x | 3x: **missed** on one |
| A quarter | 2.1x | 3.9x | No cliff: met |
| Index on disk, an entry a copy | 36 bytes | 41 bytes | 36: **missed** on four |
| Load speed by 0.4.0's, in CPU time | 0.78x | 0.62x | 0.8x: **missed** on five |

## Against earlier commits

Each pair ran in turn, three times, shortly before the last changes to skims. The journal has the commands.

| | Before | Now | Gain (worst turn) |
|---|---|---|---|
| Standard search on `juno`, 40 million entries, against 0.4.0 | 209 ms | 74 ms | 2.8x (1.8x) |
| On `harsh` | 895 ms | 120 ms | 7.7x (6.8x) |
| On two drawn detectors | 1,035 ms; 649 ms | 157 ms; 78 ms | 6.6x (6.6x); 8.0x (6.4x) |
| Loading those four | | | **0.58x** (0.46x) |
| The wait for a nearly repeated search on `juno`, 100 million entries, against the [baseline](baseline.md) | 274 ms | 18 ms | 15x (14x) |

0.4.0 answered that last search in 3.3 ms, from its shortlists. So **a nearly repeated search is now about five times slower**.

Calibrations, nears in a burst and fetches from a table were [last measured on 0.4.0](search-timings.md#figures-of-040-that-were-not-taken-again).
