# 0.7.0, timed in turn with 0.6.2

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

What does the release gain on detectors that nobody tuned to, and has the rest of the critical path slowed? Each seed was drawn once, just before its benchmark.
The detectors are not those of [the earlier timings](index-timed.md), so a difference from them is no measure of the changes in between.

- **No checked answer was wrong,** and the new build had no search cut off in a run that finished.
- The standard search **misses its target**: 1.65 times the better loop on the median detector and 1.05 on the worst, against 10 and 3. The turns' medians were 1.71, 1.84 and 1.44.
- It costs 75 times less than 0.6.2's on the median detector, or 50 times by each detector's median search.
- No other kind reaches twice the loop on the median detector. Picks miss their targets too.
- A load costs over a quarter more on two of ten detectors, and the disk grows by over 8 bytes an entry on two.
- Healthy appends, fetches and searches in traffic have not slowed. **The slowest append while a node is paused was slower in all three turns,** by 11%, 64% and 4%. The cause is not known.

The machine was an otherwise idle virtual one with 32 AMD EPYC cores, 128 GiB, and AVX2 but no AVX-512. The builds ran in turn, 0.6.2 (`4c1d886`) first, three times each. No profile was taken.
Seven later commits to the server were not timed. They change pairing from rare delayed events, as in off-time searches, and the handling of queues and slow nodes.

## The critical path

The new build is `298c2e90`, and the seeds are 494420591 to 494420593. Seven nodes ran, and each build had its own client.

```sh
./dev bench ingest --seconds 10 --seed $SEED
./dev bench fetch --records 10000 --small-turns 20 --seed $SEED
```

The traffic is that of `traffic --entries 1e8 --standard-alone --rate 20 --seconds 12` on `juno`, with rows and live ingest, and the new client for both builds.
A wrapper gave both the same searches, fetched no records, warmed up for a quarter of a phase, and added a phase in which one node, not the catalog's leader, is paused a fifth of the way in.
A phase has 230 to 255 searches. The p99 of 100 appends or 20 fetches is their worst.

| | 0.6.2 | New |
|---|---|---|
| Append at 90 MB/s, median ms | 68.5; 62.8; 65.1 | 62.7; 62.8; failed |
| Its p99 | 176; 138; 137 | 132; 105; failed |
| Append at 100 kHz, median ms | 88.7; 75.2; 85.3 | 71.3; 83; failed |
| Its p99 | 133; 101; 118 | 109; 118; failed |
| 10,000 records, GB/s | 1.38; 1.51; 1.24 | 1.35; 1.33; 1.43 |
| With the worst node paused, times as long | 2.86; 2.60; 2.64 | 1.71; 2.00; 2.11 |
| With a gateway paused, times as long | 2.02; 2.54; 2.11 | 1.99; 1.66; 1.61 |
| 40 records, p99 ms | 17.4; 15.9; 20.5 | 14.9; 18.2; 14.4 |
| With a node paused, p99 ms | 195; 352; 332 | 177; 287; 218 |
| Their worst of 140 | 227; 512; 522 | 224; 514; 466 |
| Searches, median ms | 39.9; 44.4; 48.8 | 10.3; 9.9; failed |
| Their p99 | 29,722; 27,422; 29,263 | 20.5; 18.3; failed |
| With a node paused, p99 ms | Not finished | 207; 225; failed |
| Appends meanwhile, p99 ms | Not finished | 569; 691; failed |

**The benchmark was sized wrongly.** A few searches kept 0.6.2's nodes busy for half a minute, and the slowest had tables of corrections. So each of its turns was stopped at the limit of 85 s,
twice before the healthy phase's answers were checked. The stopped clusters were not cleared away, and may have idled beside the later turns.
Their data left 5.8 GB of disk for the new build's third turn, in which the append did not end in 45 s and the load failed. Both need more space than that, but the nodes' logs were not read.

So these rows were timed again at `35d9c3b3`, with 74 GB free. The append ran once, on seed 562704282. The traffic ran on the next three seeds, with 30 million entries, for 10 s,
and without the searches that have tables, which leaves 154 to 174. All were right, and none was refused.

| | 0.6.2 | New |
|---|---|---|
| Append at 90 MB/s: median and p99, ms | 60.7 and 106 | 50.5 and 96.6 |
| Append at 100 kHz: median and p99, ms | 71.3 and 93.6 | 65.5 and 89 |
| Searches of the warm-up, worst of about 40, ms | 47.4; 38.3; 39.9 | 15.3; 14.1; 13.7 |
| Searches with a node paused, median ms | 29.2; 25.6; 26.2 | 8.3; 7.5; 8.7 |
| Their p99 | 728; 673; 679 | 245; 233; 212 |
| Their worst | 729; 679; 722 | 259; 260; 362 |
| Appends meanwhile, median ms | 54.8; 54.1; 79.1 | 45; 43.9; 50.1 |
| Their worst of 100 | 389; 420; 367 | **432; 689; 380** |

## Drawn detectors

The new build is `35d9c3b3`, whose benchmark, client and generator drove both, through a wrapper that printed fewer lines. The detectors are those of `--draw 8 --entries 8e7`.
`$P` is `build/release/bin` of the build that is timed.

```sh
# Both builds. Five detectors at a time, each on its own six cores.
taskset -c $CORES ./dev bench detectors --programs $P --seed 562704282 --detectors $D \
  --entries 8e7 --cores 6 --rows standard --searches 6 --give-up 8
# The new build alone. The first four detectors at once, each with two clusters on four cores each.
taskset -c $CORES ./dev bench detectors --seed 562704282 --detectors $D \
  --entries 3e7 --cores 4 --searches 3 --burst 3 --give-up 4 --rows $ROWS
# ROWS="bi-po li-9 muon-followers low-threshold singles picks", and "off-time shifts hours burst-vetoes"
```

- Clusters side by side share memory bandwidth. Two of the five kept their data in `/dev/shm`, and so did the second list of rows.
- 0.6.2 had 2 of 12 searches cut off on 57701 in two turns. In the first, which also compiled the loops, that detector was stopped at 135 s.
- The host took 88, 30 and 10 CPU seconds from 0.6.2's turns, and 55, 3 and 127 from the new build's.

| Detector | Shape | Radioactivity, Hz | Bursts in 80 million entries | Also |
|---|---|---|---|---|
| 813270 | 3 modules | 457 | 2, 10 s in all | Captures at 8 MeV, outer muons at 333 Hz |
| 971744 | 13.3 m | 171 | 1, 3 s | Radon at 12 Hz |
| 57701 | 11.3 m | 250 | 4, 24 s | Hits, 34 more flags |
| 633018 | 16.5 m | 268 | None | Captures at 0.55 MeV |
| 897259 | 19.0 m | 47 | None | Captures at 8 MeV |
| 613380 | 7.1 m | 236 | None | Captures at 0.55 MeV |
| 985321 | 15.9 m | 80 | None | Hits |
| 696332 | 17.0 m | 24 | 3, 17 s | Captures at 8 MeV |

### The standard search at 80 million entries

Medians of the turns. "ns" is the nodes' CPU for an entry, as the mean of 12 searches. Disk is in bytes an entry a copy.

| Detector | 0.6.2: ns | gain | New: ns | gain | Times less | Load µs: 0.6.2 → new | Disk: 0.6.2 → new |
|---|---|---|---|---|---|---|---|
| 813270 | 58.8 | 0.019 | 0.696 | 1.92 | 84.5 | 0.52 → 0.65 (1.26x) | 18.1 → 24.3 (+6.2) |
| 971744 | 11.3 | 0.152 | 0.399 | 4.41 | 28.3 | 0.77 → 0.84 (1.09x) | 32.0 → 39.9 (+7.9) |
| 57701 | cut off | 0 | 3.19 | 1.36 | cut off | 1.15 → 1.34 (1.17x) | 51.0 → 59.1 (+8.1) |
| 633018 | 37.1 | 0.0576 | 0.645 | 3.31 | 57.5 | 0.97 → 1.02 (1.05x) | 41.0 → 48.9 (+7.9) |
| 897259 | 74.3 | 0.0139 | 0.86 | 1.19 | 86.4 | 1.26 → 1.36 (1.08x) | 54.9 → 62.8 (+7.9) |
| 613380 | 5.72 | 0.281 | 1.64 | 1.05 | 3.49 | 0.94 → 1.08 (1.15x) | 44.6 → 52.2 (+7.6) |
| 985321 | 22.8 | 0.0447 | 0.275 | 3.96 | 82.9 | 0.87 → 0.97 (1.11x) | 37.6 → 45.6 (+8.0) |
| 696332 | 66.6 | 0.0208 | 0.993 | 1.38 | 67.1 | 1.15 → 1.23 (1.07x) | 54.6 → 63.3 (+8.7) |
| juno | 2.61 | 0.148 | 0.235 | 1.87 | 11.1 | 0.63 → 0.76 (1.20x) | 31.5 → 37.9 (+6.4) |
| harsh | 4.83 | 0.42 | 0.442 | 4.38 | 10.9 | 0.68 → 0.86 (1.28x) | 32.2 → 39.4 (+7.2) |

Every run, with [the columns of the earlier timings](index-timed.md#standard-searches):

| Detector | Build | Turn | Million entries | ns | Gain | Median search | Dearest search | First search | Load µs | Disk |
|---|---|---|---|---|---|---|---|---|---|---|
| 813270 | 0.6.2 | 1 | 81 | 57.9 | 0.0175 | 53.6 | 155 | 9.22 | 0.684 | 18.1 |
| 813270 | 0.6.2 | 2 | 81 | 58.8 | 0.0241 | 57.1 | 157 | 2.76 | 0.516 | 18.1 |
| 813270 | 0.6.2 | 3 | 81 | 59.8 | 0.019 | 55.1 | 149 | 3.04 | 0.437 | 18.1 |
| 813270 | new | 1 | 81 | 0.696 | 1.92 | 0.634 | 1.32 | 3.41 | 0.722 | 24.3 |
| 813270 | new | 2 | 81 | 0.64 | 2.31 | 0.64 | 0.965 | 2.12 | 0.593 | 24.3 |
| 813270 | new | 3 | 81 | 0.981 | 1.2 | 0.872 | 2.03 | 3.42 | 0.649 | 24.3 |
| 971744 | 0.6.2 | 1 | 80 | 12.5 | 0.102 | 2.62 | 64.1 | 54.4 | 0.896 | 32 |
| 971744 | 0.6.2 | 2 | 80 | 11.3 | 0.165 | 2.38 | 55.3 | 29.7 | 0.771 | 32 |
| 971744 | 0.6.2 | 3 | 80 | 9.95 | 0.152 | 1.95 | 47.8 | 39 | 0.632 | 32 |
| 971744 | new | 1 | 80 | 0.399 | 4.41 | 0.344 | 1.1 | 0.358 | 0.898 | 39.9 |
| 971744 | new | 2 | 80 | 0.353 | 5.19 | 0.245 | 1.03 | 0.198 | 0.827 | 39.9 |
| 971744 | new | 3 | 80 | 0.402 | 3.82 | 0.337 | 0.858 | 0.329 | 0.843 | 39.9 |
| 57701 | 0.6.2 | 2 | 82 | cut off | 0 | 84.7 | cut off | 9.44 | 1.22 | 51 |
| 57701 | 0.6.2 | 3 | 82 | cut off | 0 | 89.5 | cut off | 10.8 | 1.08 | 51 |
| 57701 | new | 1 | 82 | 3.88 | 1.21 | 1.32 | 16.1 | 0.372 | 1.62 | 64.8 |
| 57701 | new | 2 | 82 | 3.19 | 1.36 | 1.02 | 12.7 | 0.412 | 1.15 | 59.1 |
| 57701 | new | 3 | 82 | 3.18 | 1.38 | 1.12 | 14.4 | 0.324 | 1.34 | 59.1 |
| 633018 | 0.6.2 | 1 | 80 | 32.4 | 0.0655 | 25.7 | 89.2 | 1.59 | 1.19 | 41 |
| 633018 | 0.6.2 | 2 | 80 | 37.1 | 0.0576 | 26.2 | 103 | 1.59 | 0.974 | 41 |
| 633018 | 0.6.2 | 3 | 80 | 38.2 | 0.0506 | 28 | 97.1 | 1.61 | 0.861 | 41 |
| 633018 | new | 1 | 80 | 0.645 | 3.31 | 0.651 | 1.04 | 0.511 | 1.14 | 48.9 |
| 633018 | new | 2 | 80 | 0.653 | 3.17 | 0.587 | 1.06 | 0.314 | 0.908 | 48.9 |
| 633018 | new | 3 | 80 | 0.606 | 3.51 | 0.552 | 1.03 | 0.359 | 1.02 | 48.9 |
| 897259 | 0.6.2 | 1 | 80 | 89.6 | 0.00917 | 58.8 | 417 | 75.1 | 1.76 | 54.9 |
| 897259 | 0.6.2 | 2 | 80 | 74.3 | 0.014 | 47.2 | 342 | 55.5 | 1.26 | 54.9 |
| 897259 | 0.6.2 | 3 | 80 | 63.7 | 0.0139 | 38.7 | 307 | 50.4 | 1.18 | 54.9 |
| 897259 | new | 1 | 80 | 0.86 | 1.19 | 0.844 | 1.19 | 1.51 | 1.61 | 63.3 |
| 897259 | new | 2 | 80 | 0.942 | 0.98 | 0.932 | 1.39 | 1.56 | 1.25 | 62.8 |
| 897259 | new | 3 | 80 | 0.748 | 1.51 | 0.8 | 1 | 1.1 | 1.36 | 62.8 |
| 613380 | 0.6.2 | 1 | 80 | 6.04 | 0.248 | 3.92 | 18 | 5.43 | 1.15 | 44.6 |
| 613380 | 0.6.2 | 2 | 80 | 5.72 | 0.281 | 3.62 | 18.3 | 3.76 | 0.938 | 44.6 |
| 613380 | 0.6.2 | 3 | 80 | 4.63 | 0.341 | 3.52 | 12.2 | 5.52 | 0.867 | 44.6 |
| 613380 | new | 1 | 80 | 1.51 | 1.33 | 0.763 | 6.33 | 0.371 | 1.28 | 52.2 |
| 613380 | new | 2 | 80 | 1.64 | 0.896 | 0.932 | 7.28 | 0.44 | 0.903 | 52.2 |
| 613380 | new | 3 | 80 | 1.75 | 1.05 | 0.782 | 7.65 | 0.358 | 1.08 | 52.2 |
| 985321 | 0.6.2 | 1 | 80 | 27.3 | 0.0433 | 22.6 | 61.7 | 16 | 1.03 | 37.6 |
| 985321 | 0.6.2 | 2 | 80 | 22.8 | 0.0447 | 19.1 | 51.2 | 16.3 | 0.873 | 37.6 |
| 985321 | 0.6.2 | 3 | 80 | 18.1 | 0.0533 | 13.5 | 44.6 | 13.4 | 0.684 | 37.6 |
| 985321 | new | 1 | 80 | 0.275 | 4.26 | 0.277 | 0.361 | 0.645 | 1.22 | 45.6 |
| 985321 | new | 2 | 80 | 0.252 | 3.96 | 0.248 | 0.345 | 0.932 | 0.818 | 45.6 |
| 985321 | new | 3 | 80 | 0.291 | 3.56 | 0.301 | 0.372 | 0.594 | 0.972 | 45.6 |
| 696332 | 0.6.2 | 1 | 82 | 73 | 0.0223 | 38.1 | 289 | 22.2 | 1.29 | 54.6 |
| 696332 | 0.6.2 | 2 | 82 | 64.1 | 0.0208 | 29.9 | 247 | 27.4 | 1.15 | 54.6 |
| 696332 | 0.6.2 | 3 | 82 | 66.6 | 0.0205 | 34.6 | 288 | 22.7 | 1.03 | 54.6 |
| 696332 | new | 1 | 82 | 0.992 | 1.5 | 0.911 | 1.58 | 2.1 | 1.23 | 63.3 |
| 696332 | new | 2 | 82 | 1.06 | 1.15 | 1.05 | 1.63 | 3.71 | 1.02 | 63.3 |
| 696332 | new | 3 | 82 | 0.993 | 1.38 | 0.953 | 1.76 | 2.21 | 1.34 | 63.3 |
| juno | 0.6.2 | 1 | 80 | 2.61 | 0.17 | 2.08 | 10.1 | 2.64 | 0.634 | 31.5 |
| juno | 0.6.2 | 2 | 80 | 2.58 | 0.148 | 2.15 | 9.13 | 2.72 | 0.683 | 31.5 |
| juno | 0.6.2 | 3 | 80 | 3.08 | 0.111 | 2.33 | 11.2 | 3.16 | 0.585 | 31.5 |
| juno | new | 1 | 80 | 0.244 | 1.69 | 0.237 | 0.456 | 0.465 | 0.761 | 37.9 |
| juno | new | 2 | 80 | 0.175 | 2.18 | 0.161 | 0.34 | 0.419 | 0.689 | 37.9 |
| juno | new | 3 | 80 | 0.235 | 1.87 | 0.215 | 0.413 | 0.249 | 0.889 | 37.9 |
| harsh | 0.6.2 | 1 | 81 | 4.99 | 0.379 | 2.14 | 16.6 | 6.51 | 0.618 | 32.2 |
| harsh | 0.6.2 | 2 | 81 | 4.83 | 0.42 | 1.81 | 16.5 | 6.64 | 0.678 | 32.2 |
| harsh | 0.6.2 | 3 | 81 | 4.5 | 0.458 | 1.45 | 16 | 6.45 | 0.793 | 32.2 |
| harsh | new | 1 | 81 | 0.442 | 4.38 | 0.378 | 0.764 | 0.303 | 0.865 | 39.4 |
| harsh | new | 2 | 81 | 0.379 | 4.41 | 0.324 | 0.71 | 0.297 | 0.771 | 39.4 |
| harsh | new | 3 | 81 | 0.555 | 4.07 | 0.478 | 0.964 | 0.314 | 0.941 | 39.4 |

### Other kinds at 30 million entries

On the new build alone. 813270 draws no `hours` search.

| Kind | Median gain | Worst detector | Worst turn |
|---|---|---|---|
| `bi-po` | 1 | 0.57 | 0.52 |
| `li-9` | 1.3 | 1.2 | 0.81 |
| `muon-followers` | 1.7 | 1.1 | 1 |
| `low-threshold` | 1.4 | 0.84 | 0.7 |
| `singles` | 0.49 | 0.25 | 0.22 |
| `off-time` | 0.85 | 0.34 | 0.3 |
| `shifts` | 0.81 | 0.71 | 0.66 |
| `hours` | 0.38 | 0.32 | 0.31 |
| `burst-vetoes` | 0.64 | 0.25 | 0.05 |

The nodes' CPU in ms, as the mean of three searches, with the gain in brackets. Picks are in the dearest of six wordings.

| Kind | Detector | Turn 1 | 2 | 3 |
|---|---|---|---|---|
| bi-po | 813270 | 367 (0.567) | 338 (0.524) | 306 (0.836) |
| bi-po | 971744 | 77.8 (0.827) | 55.7 (1.27) | 68.4 (1.46) |
| bi-po | 57701 | 48.1 (2.13) | 53.3 (1.65) | 74.2 (1.25) |
| bi-po | 633018 | 62.3 (0.753) | 61.4 (0.626) | 64.6 (0.858) |
| li-9 | 813270 | 23.7 (1.55) | 27.5 (1.08) | 36.7 (1.17) |
| li-9 | 971744 | 21.7 (1.23) | 25.2 (1.28) | 20.8 (2.54) |
| li-9 | 57701 | 22.7 (5.03) | 25.3 (3.69) | 29.9 (2.97) |
| li-9 | 633018 | 34.1 (0.808) | 18.4 (1.26) | 25.2 (1.26) |
| muon-followers | 813270 | 11.9 (1.83) | 14.1 (1.64) | 12.7 (2.11) |
| muon-followers | 971744 | 12.5 (1.17) | 8.49 (1.95) | 16.9 (1.57) |
| muon-followers | 57701 | 22.3 (2.01) | 32.5 (1.2) | 25 (1.97) |
| muon-followers | 633018 | 24.6 (1) | 17.8 (1.22) | 26.5 (1.12) |
| low-threshold | 813270 | 90.2 (0.697) | 91 (0.838) | 88.5 (1.32) |
| low-threshold | 971744 | 186 (0.987) | 140 (1.29) | 162 (1.17) |
| low-threshold | 57701 | 178 (1.77) | 160 (1.85) | 233 (1.44) |
| low-threshold | 633018 | 170 (1.57) | 184 (1.29) | 165 (1.75) |
| singles | 813270 | 38 (0.72) | 30.7 (0.855) | 33.2 (0.897) |
| singles | 971744 | 31.2 (0.357) | 17 (0.596) | 20.9 (0.694) |
| singles | 57701 | 15.7 (0.418) | 14.9 (0.379) | 20.3 (0.348) |
| singles | 633018 | 54.4 (0.217) | 40.4 (0.252) | 50.4 (0.253) |
| off-time | 813270 | 374 (1.18) | 287 (1.48) | 360 (1.36) |
| off-time | 971744 | 499 (0.872) | 454 (0.909) | 599 (0.771) |
| off-time | 57701 | 1332 (0.354) | 1105 (0.301) | 1336 (0.342) |
| off-time | 633018 | 336 (0.831) | 330 (0.704) | 328 (0.899) |
| shifts | 813270 | 454 (0.898) | 370 (1.01) | 444 (1.03) |
| shifts | 971744 | 217 (0.715) | 184 (0.743) | 288 (0.661) |
| shifts | 57701 | 393 (0.811) | 335 (0.684) | 385 (0.779) |
| shifts | 633018 | 197 (0.881) | 184 (0.755) | 204 (0.837) |
| hours | 971744 | 544 (0.382) | 467 (0.408) | 697 (0.341) |
| hours | 57701 | 766 (0.745) | 661 (0.547) | 910 (0.519) |
| hours | 633018 | 1011 (0.318) | 802 (0.31) | 875 (0.416) |
| burst-vetoes | 813270 | 16.5 (0.0499) | 3.37 (0.25) | 3.46 (0.376) |
| burst-vetoes | 971744 | 16.6 (0.98) | 13.7 (0.992) | 17.1 (0.921) |
| burst-vetoes | 57701 | 40.3 (10.1) | 26 (13.2) | 35.8 (11.5) |
| burst-vetoes | 633018 | 15.9 (0.297) | 8.88 (0.438) | 16.3 (0.261) |
| 1 event by number | 57701 | 7.26 | 1.98 | 15.8 |
| 1 event by number | 633018 | 3.08 | 36.6 | 36.7 |
| 1 event by number | 813270 | 2.41 | 29.5 | 21.3 |
| 1 event by number | 971744 | 19.2 | 20.7 | 5.53 |
| 1,000 events | 57701 | 31.9 | 31.6 | 45.2 |
| 1,000 events | 633018 | 28.8 | 26 | 33.3 |
| 1,000 events | 813270 | 39.6 | 22.2 | 42.1 |
| 1,000 events | 971744 | 48.4 | 43.1 | 66.2 |
| Dearest search, by its loop | 57701 | 3.88 | 4.92 | 4.27 |
| Dearest search, by its loop | 633018 | 10.4 | 7.94 | 14.5 |
| Dearest search, by its loop | 813270 | 62.7 | 4.81 | 3.81 |
| Dearest search, by its loop | 971744 | 4.38 | 2.71 | 3.56 |

### Single runs at 300 million entries

The new build ran the standard searches with `--entries 3e8 --cores 10` in the time that was left, in the order drawn. The first two ran side by side.
57701 was stopped by the time limit, at an unknown stage, and the other five did not start.

| Detector | Bursts | ns | Gain | Median search | Dearest search | First search | Load µs | Disk |
|---|---|---|---|---|---|---|---|---|
| 813270 | 7, 89 s in all | 1.32 | 1.04 | 0.827 | 5.19 | 4.58 | 0.607 | 24.6 |
| 971744 | 1, 3 s | 0.146 | 8.68 | 0.124 | 0.326 | 0.159 | 0.898 | 40 |

Size does not always help. The gain doubled on the detector that got no more bursts, and halved on the one whose bursts last nine times as long.
