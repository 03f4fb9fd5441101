# The index, timed against 0.6.2

How does the new engine compare with 0.6.2 (`4c1d886`) on detectors that nobody tuned to? The seed, 220816015, was drawn once, just before the first run.

- **No answer was wrong.** Each count that came back equalled the loop's. The new engine had no search cut off.
- The standard search is much cheaper than 0.6.2's, but **misses its target**: 1.1 times the better loop on the median drawn detector and 0.45 on the worst, against 10 and 3.
- `juno` takes 0.26 ns an entry and `harsh` 0.77, against targets of 0.02 and 0.05.
- No other kind reaches twice the loop on the median detector.
- A load costs the nodes 1.27 to 1.70 times the CPU, against a limit of 1.25. The disk grows by 6.5 to 8.1 bytes an entry a copy, against a limit of 8.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The builds ran in turn, 0.6.2 first, three times each, on the same searches.
Both were driven by the new commit's benchmark, client and generator. `$P` is `build/release/bin` of the build that is timed, from `./dev build release programs`.

```sh
# New: e583cd9f. Five detectors at a time, each on its own six cores.
taskset -c $CORES ./dev bench detectors --programs $P --seed 220816015 --detectors $D \
  --entries 8e7 --cores 6 --rows standard --searches 6 --give-up 10
# New: 9868f584. Four detectors at a time, each with two clusters on four cores each, one for each list of rows.
taskset -c $CORES ./dev bench detectors --programs $P --seed 220816015 --detectors $D \
  --entries 3e7 --cores 4 --searches 3 --burst 3 --give-up 2 --rows $ROWS
# ROWS="bi-po li-9 muon-followers low-threshold singles picks", and "off-time shifts hours burst-vetoes"
```

A wrapper printed the benchmark's own figures in fewer lines. Limits of the method:

- The targets are set at 300 million entries. At 80 and 30 million, a search's fixed cost and each burst weigh more.
- Clusters side by side share memory bandwidth, for the nodes and the loops alike. Between turns, a standard figure varies by up to about a half. Some of the other kinds vary threefold, and a single pick eightfold.
- For lack of disk, 32458, 96363, 661289 and 519559 kept their data in `/dev/shm` in the first benchmark, under both builds.
- In 0.6.2's first turn, 146273 was stopped at the limit of 125 s for a detector, during its standard searches, so it has two turns. That turn also compiled the loops.
- The host took 205 CPU seconds from 0.6.2's first turn and 148 from the new build's second, and under 30 from each of the others.
- The load figure is the nodes' CPU alone, without the client's. No profile was taken, so nothing here says where the time goes.

| Detector | Shape | Radioactivity, Hz | Bursts in 80 million entries | Also |
|---|---|---|---|---|
| 687414 | 3 modules | 283 | 1, under 1 s | Outer muons at 155 Hz |
| 32458 | 3.6 m | 43 | 1, under 1 s | Radon at 40 Hz |
| 816275 | 13.1 m | 240 | 3, 2 s in all | 22 more flags |
| 661289 | 5.5 m | 54 | 2, 18 s | Captures at 0.55 MeV |
| 519559 | 5 modules | 25 | None | |
| 576487 | 1.2 m | 250 | 1, 4 s | 25 more flags |
| 96363 | 6.4 m | 220 | 1, 9 s | Captures at 8 MeV |
| 146273 | 3.4 m | 220 | 4, 28 s | 18 more flags |

## The standard search

Each figure is the median of the turns. "ns" is the nodes' CPU for an entry, as the mean of 12 searches, and "gain" is on the better loop.
With a search cut off, there is no mean and the gain is 0. Load is in µs an entry, and disk in bytes an entry a copy.

| Detector | 0.6.2: ns | gain | New: ns | gain | Median search: 0.6.2 → new | Load µs: 0.6.2 → new | Disk: 0.6.2 → new |
|---|---|---|---|---|---|---|---|
| 687414 | 8.86 | 0.45 | 5.98 | 0.7 | 7.97 → 5.64 | 0.52 → 0.73 (1.40x) | 19.2 → 26.1 |
| 32458 | cut off | 0 | 1.25 | 2.3 | 28.5 → 0.832 | 0.85 → 1.11 (1.31x) | 31.7 → 38.4 |
| 816275 | 43.3 | 0.078 | 1.19 | 2.7 | 9.24 → 1.17 | 0.87 → 1.20 (1.37x) | 36.9 → 43.5 |
| 661289 | 2.96 | 0.39 | 0.908 | 1.4 | 2.63 → 0.692 | 0.96 → 1.22 (1.27x) | 40.4 → 47.9 |
| 519559 | cut off | 0 | 0.684 | 1.6 | 1.74 → 0.46 | 0.38 → 0.60 (1.57x) | 14.5 → 21.2 |
| 576487 | cut off | 0 | 3.93 | 0.8 | 4.62 → 3.45 | 0.67 → 1.02 (1.52x) | 32.2 → 39.5 |
| 96363 | 19.4 | 0.016 | 0.546 | 0.6 | 7.23 → 0.313 | 0.58 → 0.98 (1.70x) | 32.0 → 40.1 |
| 146273 | cut off | 0 | 12.9 | 0.45 | 91.7 → 6.33 | 0.81 → 1.15 (1.41x) | 30.6 → 37.3 |
| juno | 3.15 | 0.12 | 0.255 | 2.5 | 1.64 → 0.228 | 0.54 → 0.82 (1.51x) | 31.5 → 38.0 |
| harsh | 32.2 | 0.082 | 0.772 | 3.5 | 7.04 → 0.657 | 0.77 → 1.11 (1.45x) | 32.2 → 39.3 |

Of the eight drawn detectors, the new engine's median is 1.2 ns and its worst 12.9. Its median gain was 1.19, 1.14 and 1.09 in the three turns.
0.6.2 had searches cut off on four of the eight: 6 and 7 of 96 in its two whole turns, and 4 of 84 in the first.

## Other kinds

Four detectors, the first that were drawn, with three searches of each kind. 687414 draws no `hours` search. None was left out for a slow loop.

| Kind | 0.6.2: median gain | worst | cut off in each turn | New: median gain | worst |
|---|---|---|---|---|---|
| `low-threshold` | 0.35 | 0.091 | 0, 0, 0 | 0.97 | 0.49 |
| `bi-po` | 0.19 | 0.076 | 0, 0, 0 | 0.4 | 0.19 |
| `li-9` | 0.13 | 0 | 1, 1, 1 | 1.1 | 0.63 |
| `muon-followers` | 0.32 | 0.083 | 0, 0, 0 | 1.1 | 0.73 |
| `singles` | 0 | 0 | 4, 4, 4 | 0.54 | 0.33 |
| `off-time` | 0 | 0 | 6, 6, 6 | 0.35 | 0.26 |
| `shifts` | 0 | 0 | 6, 6, 5 | 0.53 | 0.35 |
| `hours` | 0 | 0 | 9, 9, 9 | 0.2 | 0.18 |
| `burst-vetoes` | 0.12 | 0.0078 | 0, 0, 0 | 0.62 | 0.18 |

One event by number, in its dearest wording, cost 2.3 to 42 ms, against a target of 2 and 0.6.2's 830 to 1,230.
A thousand cost 39 to 66 ms, against a target of 20. 0.6.2 was cut off on those.

## Every run

### Standard searches

The median search, the dearest search and the better loop are in ns an entry. The first search after the load is apart from the 12, and is given as a multiple of the loop over all events.

| Detector | Million entries | Build | Turn | ns | Gain | Median search | Dearest search | Loop | First search | Load µs | Disk | Cut off |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 687414 | 80 | 0.6.2 | 1 | 10.8 | 0.402 | 9.97 | 18.7 | 4.34 | 2.38 | 0.764 | 19.2 | 0/12 |
| 687414 | 80 | 0.6.2 | 2 | 8.86 | 0.454 | 7.97 | 16 | 4.02 | 1.48 | 0.521 | 19.2 | 0/12 |
| 687414 | 80 | 0.6.2 | 3 | 6.87 | 0.647 | 6.54 | 13 | 4.45 | 1.02 | 0.498 | 19.2 | 0/12 |
| 687414 | 80 | new | 1 | 5.98 | 0.698 | 5.64 | 9.38 | 4.18 | 1.25 | 0.731 | 26.1 | 0/12 |
| 687414 | 80 | new | 2 | 7.4 | 0.661 | 6.16 | 15.5 | 4.89 | 1.16 | 0.769 | 26.1 | 0/12 |
| 687414 | 80 | new | 3 | 5.97 | 0.707 | 5.21 | 8.84 | 4.22 | 1.26 | 0.7 | 26.1 | 0/12 |
| 32458 | 80 | 0.6.2 | 1 | cut off | 0 | 32.3 | cut off | 2.78 | 148 | 1.04 | 31.7 | 2/12 |
| 32458 | 80 | 0.6.2 | 2 | cut off | 0 | 28.5 | cut off | 2.52 | 157 | 0.847 | 31.7 | 2/12 |
| 32458 | 80 | 0.6.2 | 3 | cut off | 0 | 25.4 | cut off | 2.86 | 122 | 0.823 | 31.7 | 2/12 |
| 32458 | 80 | new | 1 | 1.06 | 2.41 | 0.696 | 3.86 | 2.55 | 0.911 | 1.11 | 38.4 | 0/12 |
| 32458 | 80 | new | 2 | 1.27 | 2.33 | 0.87 | 4.49 | 2.95 | 1.06 | 1.17 | 38.4 | 0/12 |
| 32458 | 80 | new | 3 | 1.25 | 2.13 | 0.832 | 4.48 | 2.67 | 1.04 | 1.06 | 38.4 | 0/12 |
| 816275 | 72 | 0.6.2 | 1 | 50.6 | 0.0632 | 10.7 | 186 | 3.2 | 29.6 | 1.32 | 36.9 | 0/12 |
| 816275 | 72 | 0.6.2 | 2 | 43.3 | 0.0783 | 9.24 | 165 | 3.39 | 27.8 | 0.874 | 36.9 | 0/12 |
| 816275 | 72 | 0.6.2 | 3 | 38.7 | 0.0928 | 8.08 | 143 | 3.6 | 22 | 0.864 | 36.9 | 0/12 |
| 816275 | 72 | new | 1 | 1.28 | 2.47 | 1.25 | 2.22 | 3.17 | 0.572 | 1.2 | 43.5 | 0/12 |
| 816275 | 72 | new | 2 | 1.19 | 3.06 | 1.17 | 2.09 | 3.64 | 0.622 | 1.22 | 43.5 | 0/12 |
| 816275 | 72 | new | 3 | 1.15 | 2.73 | 1.16 | 1.89 | 3.14 | 0.785 | 1.12 | 43.5 | 0/12 |
| 661289 | 82 | 0.6.2 | 1 | 3.88 | 0.329 | 3.81 | 8.15 | 1.28 | 3.02 | 1.23 | 40.4 | 0/12 |
| 661289 | 82 | 0.6.2 | 2 | 2.96 | 0.391 | 2.63 | 6.53 | 1.16 | 2.96 | 0.959 | 40.4 | 0/12 |
| 661289 | 82 | 0.6.2 | 3 | 2.76 | 0.467 | 2.56 | 5.4 | 1.29 | 2.03 | 0.946 | 40.4 | 0/12 |
| 661289 | 82 | new | 1 | 0.755 | 1.68 | 0.618 | 2.17 | 1.27 | 1.41 | 1.22 | 47.9 | 0/12 |
| 661289 | 82 | new | 2 | 0.971 | 1.44 | 0.801 | 3.06 | 1.4 | 1.93 | 1.29 | 47.9 | 0/12 |
| 661289 | 82 | new | 3 | 0.908 | 1.38 | 0.692 | 3.21 | 1.25 | 1.76 | 1.21 | 47.9 | 0/12 |
| 519559 | 80 | 0.6.2 | 1 | cut off | 0 | 2.1 | cut off | 1.22 | 3.79 | 0.411 | 14.5 | 1/12 |
| 519559 | 80 | 0.6.2 | 2 | cut off | 0 | 1.74 | cut off | 1.13 | 2.62 | 0.381 | 14.5 | 1/12 |
| 519559 | 80 | 0.6.2 | 3 | cut off | 0 | 1.67 | cut off | 1.05 | 2.25 | 0.316 | 14.5 | 1/12 |
| 519559 | 80 | new | 1 | 0.64 | 1.59 | 0.416 | 2.13 | 1.02 | 2.17 | 0.535 | 21.2 | 0/12 |
| 519559 | 80 | new | 2 | 0.858 | 1.31 | 0.519 | 2.79 | 1.12 | 2.52 | 0.615 | 21.2 | 0/12 |
| 519559 | 80 | new | 3 | 0.684 | 1.74 | 0.46 | 2.33 | 1.19 | 1.43 | 0.597 | 21.2 | 0/12 |
| 576487 | 80 | 0.6.2 | 1 | cut off | 0 | 4.5 | cut off | 3.18 | 2.5 | 0.757 | 32.2 | 1/12 |
| 576487 | 80 | 0.6.2 | 2 | cut off | 0 | 5.28 | cut off | 2.89 | 2.27 | 0.669 | 32.2 | 1/12 |
| 576487 | 80 | 0.6.2 | 3 | cut off | 0 | 4.62 | cut off | 2.56 | 2.34 | 0.579 | 32.2 | 1/12 |
| 576487 | 80 | new | 1 | 4.03 | 0.796 | 3.8 | 8.19 | 3.2 | 1.71 | 0.89 | 39.5 | 0/12 |
| 576487 | 80 | new | 2 | 3.59 | 0.968 | 3.27 | 7.96 | 3.48 | 1.14 | 1.03 | 39.5 | 0/12 |
| 576487 | 80 | new | 3 | 3.93 | 0.799 | 3.45 | 10.5 | 3.14 | 1.44 | 1.02 | 39.5 | 0/12 |
| 96363 | 81 | 0.6.2 | 1 | 20.7 | 0.0153 | 7.67 | 149 | 0.316 | 2.31 | 0.574 | 32 | 0/12 |
| 96363 | 81 | 0.6.2 | 2 | 18.7 | 0.0175 | 6.53 | 133 | 0.328 | 2.88 | 0.578 | 32 | 0/12 |
| 96363 | 81 | 0.6.2 | 3 | 19.4 | 0.0164 | 7.23 | 132 | 0.319 | 2.91 | 0.618 | 32 | 0/12 |
| 96363 | 81 | new | 1 | 0.546 | 0.602 | 0.313 | 2.82 | 0.329 | 1.51 | 0.853 | 40.1 | 0/12 |
| 96363 | 81 | new | 2 | 0.691 | 0.49 | 0.419 | 3.26 | 0.338 | 1.23 | 0.983 | 40.1 | 0/12 |
| 96363 | 81 | new | 3 | 0.523 | 0.708 | 0.296 | 2.88 | 0.37 | 0.95 | 0.991 | 40.1 | 0/12 |
| 146273 | 83 | 0.6.2 | 2 | cut off | 0 | 97.7 | cut off | 6.07 | 4.09 | 0.848 | 30.6 | 2/12 |
| 146273 | 83 | 0.6.2 | 3 | cut off | 0 | 85.6 | cut off | 6.17 | 3.26 | 0.78 | 30.6 | 3/12 |
| 146273 | 83 | new | 1 | 12.3 | 0.452 | 5.79 | 60.5 | 5.56 | 2.94 | 1.15 | 37.3 | 0/12 |
| 146273 | 83 | new | 2 | 14.8 | 0.442 | 8.08 | 64.6 | 6.53 | 3.38 | 1.19 | 37.3 | 0/12 |
| 146273 | 83 | new | 3 | 12.9 | 0.463 | 6.33 | 58.2 | 5.97 | 3.44 | 1.03 | 37.3 | 0/12 |
| juno | 80 | 0.6.2 | 1 | 2.48 | 0.156 | 1.33 | 8.91 | 0.386 | 3.76 | 0.512 | 31.5 | 0/12 |
| juno | 80 | 0.6.2 | 2 | 3.44 | 0.105 | 2.08 | 10.4 | 0.362 | 6.63 | 0.587 | 31.5 | 0/12 |
| juno | 80 | 0.6.2 | 3 | 3.15 | 0.116 | 1.64 | 10.4 | 0.365 | 4.02 | 0.54 | 31.5 | 0/12 |
| juno | 80 | new | 1 | 0.248 | 2.77 | 0.254 | 0.493 | 0.687 | 0.239 | 0.816 | 38 | 0/12 |
| juno | 80 | new | 2 | 0.255 | 1.96 | 0.225 | 0.416 | 0.501 | 0.371 | 0.739 | 38 | 0/12 |
| juno | 80 | new | 3 | 0.259 | 2.45 | 0.228 | 0.503 | 0.635 | 0.331 | 0.912 | 38 | 0/12 |
| harsh | 81 | 0.6.2 | 1 | 32.2 | 0.0824 | 7.04 | 168 | 2.65 | 0.944 | 0.772 | 32.2 | 0/12 |
| harsh | 81 | 0.6.2 | 2 | 30.6 | 0.086 | 5.37 | 152 | 2.63 | 0.946 | 0.767 | 32.2 | 0/12 |
| harsh | 81 | 0.6.2 | 3 | 32.3 | 0.0656 | 8.13 | 168 | 2.12 | 1.24 | 0.721 | 32.2 | 0/12 |
| harsh | 81 | new | 1 | 0.772 | 3.5 | 0.602 | 2.13 | 2.7 | 0.534 | 0.992 | 39.3 | 0/12 |
| harsh | 81 | new | 2 | 0.959 | 2.96 | 0.795 | 2.41 | 2.84 | 0.659 | 1.11 | 39.3 | 0/12 |
| harsh | 81 | new | 3 | 0.736 | 3.6 | 0.657 | 1.79 | 2.65 | 0.465 | 1.11 | 39.3 | 0/12 |

### Other kinds

The nodes' CPU in ms, as the mean of three searches, with the gain in brackets.

| Kind | Detector | 0.6.2: turn 1 | 2 | 3 | New: turn 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| low-threshold | 687414 | 149.2 (0.47) | 113.8 (0.79) | 134.6 (0.6) | 134.5 (0.71) | 104 (0.8) | 120.3 (0.74) |
| low-threshold | 32458 | 2141 (0.098) | 2109 (0.11) | 2126 (0.13) | 806.2 (0.31) | 382.5 (0.62) | 495 (0.49) |
| low-threshold | 816275 | 2880 (0.088) | 2780 (0.098) | 2821 (0.091) | 376.2 (0.72) | 158.3 (1.6) | 221.5 (1.2) |
| low-threshold | 661289 | 336 (0.42) | 176.2 (0.76) | 184 (0.8) | 31.42 (5.1) | 31.35 (4.5) | 36 (4.3) |
| bi-po | 687414 | 611.2 (0.19) | 443.1 (0.25) | 429 (0.27) | 350.5 (0.35) | 331.3 (0.34) | 361.7 (0.34) |
| bi-po | 32458 | 957 (0.068) | 809.1 (0.081) | 803.8 (0.076) | 365.1 (0.19) | 276.2 (0.2) | 399.4 (0.17) |
| bi-po | 816275 | 949.7 (0.13) | 1015 (0.13) | 897 (0.15) | 302.7 (0.46) | 252 (0.48) | 310 (0.38) |
| bi-po | 661289 | 135.3 (0.28) | 110.1 (0.3) | 104.7 (0.4) | 19.18 (1.8) | 19.68 (1.7) | 17.73 (2.1) |
| li-9 | 687414 | 106.8 (0.37) | 108.5 (0.46) | 95.73 (0.59) | 57.26 (0.81) | 50.95 (0.93) | 56.77 (0.89) |
| li-9 | 32458 | 1 cut off | 1 cut off | 1 cut off | 54.34 (0.63) | 46.04 (0.76) | 57.11 (0.58) |
| li-9 | 816275 | 1246 (0.03) | 1257 (0.031) | 1164 (0.034) | 29.17 (1.4) | 27.61 (1.4) | 29.63 (1.3) |
| li-9 | 661289 | 169.8 (0.21) | 167 (0.23) | 167 (0.22) | 24.33 (1.7) | 24.23 (1.5) | 27.59 (1.3) |
| muon-followers | 687414 | 36.63 (0.69) | 44.22 (0.81) | 47.33 (0.78) | 54.14 (0.6) | 38.04 (0.74) | 40.73 (0.73) |
| muon-followers | 32458 | 86.45 (0.29) | 86.67 (0.31) | 113 (0.22) | 26.68 (1) | 29.2 (0.97) | 28.4 (1) |
| muon-followers | 816275 | 438.7 (0.083) | 414.2 (0.083) | 487.4 (0.073) | 30.38 (1.3) | 31.48 (1.1) | 25.54 (1.3) |
| muon-followers | 661289 | 87.94 (0.36) | 73.75 (0.4) | 82.58 (0.34) | 31.54 (1.1) | 28.2 (1.1) | 30.17 (0.97) |
| singles | 687414 | 1 cut off | 1 cut off | 1 cut off | 64.18 (1.2) | 54.23 (1.2) | 56.07 (1.4) |
| singles | 32458 | 1 cut off | 1 cut off | 1 cut off | 33.37 (0.45) | 29.52 (0.52) | 31.82 (0.52) |
| singles | 816275 | 1 cut off | 1 cut off | 1 cut off | 64.54 (0.68) | 57.12 (0.55) | 64.41 (0.45) |
| singles | 661289 | 1 cut off | 1 cut off | 1 cut off | 48.97 (0.27) | 31.94 (0.38) | 38.4 (0.33) |
| off-time | 687414 | 1684 (0.35) | 1364 (0.43) | 1287 (0.43) | 1220 (0.55) | 1141 (0.52) | 1118 (0.51) |
| off-time | 32458 | 2 cut off | 2 cut off | 2 cut off | 3542 (0.26) | 3297 (0.26) | 3664 (0.24) |
| off-time | 816275 | 3 cut off | 3 cut off | 3 cut off | 4315 (0.4) | 4146 (0.38) | 4338 (0.37) |
| off-time | 661289 | 1 cut off | 1 cut off | 1 cut off | 780.7 (0.17) | 255.5 (0.49) | 401.9 (0.32) |
| shifts | 687414 | 2678 (0.34) | 2494 (0.37) | 2220 (0.4) | 1311 (0.7) | 1156 (0.71) | 1325 (0.64) |
| shifts | 32458 | 2 cut off | 2 cut off | 2 cut off | 2896 (0.37) | 2757 (0.35) | 2897 (0.35) |
| shifts | 816275 | 2 cut off | 2 cut off | 1 cut off | 2139 (0.77) | 2122 (0.66) | 2341 (0.68) |
| shifts | 661289 | 2 cut off | 2 cut off | 2 cut off | 243.6 (0.34) | 187.2 (0.4) | 201.8 (0.37) |
| hours | 32458 | 3 cut off | 3 cut off | 3 cut off | 1087 (0.2) | 960.4 (0.19) | 989.4 (0.21) |
| hours | 816275 | 3 cut off | 3 cut off | 3 cut off | 911.9 (0.26) | 866.8 (0.25) | 869.5 (0.26) |
| hours | 661289 | 3 cut off | 3 cut off | 3 cut off | 425.1 (0.21) | 437.4 (0.18) | 491.8 (0.18) |
| burst-vetoes | 687414 | 27.64 (0.18) | 21.33 (0.18) | 25.66 (0.15) | 4.839 (0.99) | 8.709 (0.46) | 15.6 (0.25) |
| burst-vetoes | 32458 | 335.3 (0.046) | 308.7 (0.052) | 300.8 (0.055) | 8.228 (2.1) | 11.01 (1.6) | 12.46 (1.5) |
| burst-vetoes | 816275 | 16.67 (0.26) | 16.16 (0.25) | 13.26 (0.37) | 5.25 (0.94) | 5.119 (0.78) | 5.4 (0.74) |
| burst-vetoes | 661289 | 196.5 (0.0078) | 180.5 (0.0078) | 163.7 (0.011) | 13.78 (0.13) | 6.298 (0.26) | 9.058 (0.18) |
| 1 event by number | 687414 | 907 | 1090 | 927 | 17.7 | 2.91 | 4.3 |
| 1 event by number | 32458 | 1190 | 873 | 1230 | 3.99 | 2.72 | 2.84 |
| 1 event by number | 816275 | 850 | 950 | 908 | 15.6 | 2.3 | 16.3 |
| 1 event by number | 661289 | 868 | 903 | 826 | 5.39 | 25.7 | 42.3 |
| 1,000 events | 687414 | cut off | cut off | cut off | 63.9 | 40.1 | 56.7 |
| 1,000 events | 32458 | cut off | cut off | cut off | 65.3 | 39 | 44.1 |
| 1,000 events | 816275 | cut off | cut off | cut off | 54.8 | 51.9 | 56 |
| 1,000 events | 661289 | cut off | cut off | cut off | 66.1 | 40.3 | 64.6 |
