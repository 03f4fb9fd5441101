# Every timing of the search by sketches

[Performance](../docs/performance.md) sums these up. The machine is a virtual one with 32 AMD EPYC cores (AVX2 kernels, 32 MiB of L3) and 125 GB,
which ran nothing else, on a host with other tenants. Where benchmarks ran side by side they had cores of their own, but shared memory and L3.
Costs are CPU milliseconds of all seven nodes, unless a table says otherwise. No answer was wrong. Commits before `2c8b908` were rebased
afterwards, so they are named by their subjects.

## The first look

At "Record how the search by sketches came about". Six benchmarks side by side, on five cores each.
`./dev bench detectors --detectors juno harsh 604117 280953 --entries 5e7 --seed 90211`, with these rows. Each cell is nodes / better loop.

| | `juno` | `harsh` | 604117 | 280953 |
|---|---|---|---|---|
| Roofline of `standard` | 10.9 | 24.3 | 12.2 | 16.6 |
| Very first | 154 / 18.9 | 253 / 183 | 142 / 22.1 | 224 / 98.5 |
| `standard` | 80 / 18.2 | 167 / 126 | 119 / 25.8 | 149 / 109 |
| `low-threshold` | 105 / 271 | 184 / 284 | 126 / 206 | 122 / 171 |
| `bi-po` | 44.6 / 22.9 | 209 / 69.6 | 243 / 65.7 | 231 / 98.4 |
| `singles` | 31.9 / 5.9 | 95.3 / 11.6 | 122 / 55.2 | 71.5 / 14.3 |
| `muon-followers` | 34.2 / 17.3 | 33.9 / 17.3 | 71.9 / 20.9 | 93.8 / 36.2 |
| `li-9` | 46.8 / 16.7 | 122 / 38.9 | 127 / 27.4 | 81.4 / 44.6 |
| `off-time` | 79.6 / 50.8 | 736 / 243 | 2,471 / 250 | 1,035 / 454 |
| `shifts` | 104 / 56.4 | 575 / 193 | 236 / 66.6 | 689 / 354 |
| Bytes on disk | 31.5 | 32.2 | 35.4 | 36.9 |

On the second generator (seed 772992593, 50 million entries), later searches gained this much on the better loop: reactor 0.96x, without vetoes 0.47x,
last runs 0.61x, off-time 0.41x, long window 1.8x, low threshold 2.4x, Bi-Po 0.40x, muon followers 0.68x, Li-9 0.72x, singles 0.64x, low singles 0.25x,
pulse shape 1.7x, flagged events 1.8x.

Thirty standard searches under `perf` (`--seed 90212 --rows standard --searches 15`) cost 110 on `harsh` (loop 122) and 101 on 604117 (loop 21.4).
On `harsh`, 29% went to reading files though the nodes were warm: the kernel's copy 11.5%, checksums 9.5%, clearing pages 5.4%, `memset` 2.5%.
The kernels `keep` and `neighbours` had 22%.

## Is it the cache?

At "Test eviction of sketches, now that skims take only free memory", with the same thirty searches, under `perf`, six side by side.
Reads are the nodes' `rchar` in `/proc`.

| Detector | Cache | Very first | Mean | Median | Worst | Better loop | Read in all, MB |
|---|---|---|---|---|---|---|---|
| `juno` | 10 bytes an entry | 179 | 89.5 | 90.6 | 128 | 16.3 | 2,266 |
| 604117 | 10 bytes an entry | 182 | 91.7 | 92.1 | 142 | 24.8 | 2,294 |
| 604117 | 1 GB a node | 109 | 64.5 | 55 | 123 | 23.1 | 11 |
| 604117 | The same, `skim_after=1` | 217 | 136 | 64.3 | 754 | 22.7 | 18 |
| `harsh` | 1 GB a node | 115 | 88.4 | 70.1 | 255 | 108 | 79 |
| 604117, five of `off-time` | 10 bytes an entry | 688 | 472 | 275 | 1,075 | 74.5 | 855 |

So at 10 bytes each search read 76 MB again. Ample memory saved a third, and did not close the gap to the loop. Skims did not pay within thirty searches.

## In turn with the baseline

At "Screen the events around an anchor a word at a time", alone, on eight cores. This is the one benchmark that both commits have: `juno`, the default cache,
and cuts within 2% of each other. Figures are the wait in milliseconds: the median of 11, and the worst.
`./dev bench search --alone --searches vetoed --entries 1e8 --turns 11 --seed SEED`

| Seed | `c316c75` | Sketches | Gain |
|---|---|---|---|
| 91701 | 274 (474) | 19.9 (23.2) | 13.8x |
| 91702 | 287 (377) | 17.3 (20.4) | 16.6x |
| 91703 | 273 (329) | 17.9 (19.1) | 15.3x |

0.4.0 took [3.3 ms](shortlists.md#the-final-runs) here, from its shortlists. It was not timed again.

## In turn with 0.4.0

At "Unpack rare codes from their masks", against `70d5247`. Four detectors side by side, on eight cores each. Each cell has seeds 92301, 92302 and 92303.
`./dev bench detectors --detectors juno harsh 731562 148809 --entries 4e7 --rows standard --searches 4 --seed SEED --programs FOLDER`

| | `juno` | `harsh` | 731562 | 148809 |
|---|---|---|---|---|
| Standard, 0.4.0 | 137, 311, 209 | 895, 894, 920 | 1,251, 1,035, 959 | 656, 500, 649 |
| Standard, sketches | 75.9, 72.4, 73.5 | 132, 116, 120 | 190, 157, 125 | 82.4, 77.9, 76.9 |
| Gain | 1.8x, 4.3x, 2.8x | 6.8x, 7.7x, 7.7x | 6.6x, 6.6x, 7.7x | 8.0x, 6.4x, 8.4x |
| Better loop | 26.3, 30.4, 22.7 | 106, 116, 109 | 113, 127, 109 | 54.3, 59.7, 62.8 |
| Very first, 0.4.0 | 455, 507, 263 | 928, 1,100, 1,339 | 1,759, 1,956, 1,351 | 571, 1,305, 1,013 |
| Very first, sketches | 213, 158, 217 | 198, 180, 178 | 201, 284, 241 | 166, 182, 200 |
| Load in CPU seconds, 0.4.0 | 32.7, 20.5, 19.3 | 39.7, 23.6, 21.5 | 25.6, 14.3, 14.7 | 42.6, 20.4, 23.3 |
| Load, sketches | 44.6, 38.9, 38.1 | 49.0, 43.1, 43.6 | 25.2, 23.1, 23.4 | 49.9, 44.1, 44.7 |
| Bytes on disk, 0.4.0; sketches | 19.2; 31.5 | 19.8; 32.2 | 8.9; 17.5 | 19.9; 33.1 |

In 0.4.0's first turn the cores waited 9 s for the host, which may be why its loads were dearer then.
