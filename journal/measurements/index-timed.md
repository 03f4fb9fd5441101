# The index, timed against 0.6.2

How does the new engine compare with 0.6.2 (`4c1d886`) on detectors that nobody tuned to? The seed, 220816015, was drawn once, just before the first run.
A [second timing](#timed-again-at-08c19bfb), on another seed, has the current figures.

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

## Timed again at 08c19bfb

The same question for `08c19bfb`. The seed, 525806754, was drawn once, just before the only benchmark. Its detectors are not those above, so a difference between the two timings is no measure of the changes between them.

- **No answer was wrong.** The new build had no search cut off, none was left out for a slow loop, and every detector finished in every turn.
- The standard search costs 43 times less than 0.6.2's on the median drawn detector, but only 1.4 times less on the one with modules.
- It still **misses its target**: 1.2 times the better loop on the median detector and 0.52 on the worst, against 10 and 3. The worst turn was 0.38. Four of the eight lose to the loop.
- `juno` takes 0.29 ns an entry and `harsh` 0.59, against targets of 0.02 and 0.05.
- No other kind reaches twice the loop on the median detector, and only `low-threshold` beats it.
- A load costs the nodes 1.05 to 1.46 times the CPU, with a median of 1.21. Four of the ten detectors exceed the limit of 1.25.
- The disk grows by 5.7 to 7.8 bytes an entry a copy, which is within the limit of 8.

### Method of the second timing

An otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, with **AVX2 but no AVX-512**. The builds ran in turn, 0.6.2 first, three times each.
Both were driven by the benchmark, client and generator of `08c19bfb`, through a wrapper that printed its figures in fewer lines. The detectors are those of `--draw 8`.

```sh
# Both builds. Five detectors at a time, each on its own six cores.
taskset -c $CORES ./dev bench detectors --programs $P --seed 525806754 --detectors $D \
  --entries 8e7 --cores 6 --rows standard --searches 6 --give-up 8
# The new build alone. The first four detectors at once, each with two clusters on four cores each.
taskset -c $CORES ./dev bench detectors --programs $P --seed 525806754 --detectors $D \
  --entries 3e7 --cores 4 --searches 3 --burst 3 --give-up 4 --rows $ROWS
# ROWS="bi-po li-9 muon-followers low-threshold singles picks", and "off-time shifts hours burst-vetoes"
```

- To save time, 0.6.2 did not run the other kinds.
- The sizes are below the targets' 300 million entries, and clusters side by side share memory bandwidth. At 30 million entries, each of the seven nodes has 43 MB of cache.
- Between turns, the new build's standard gain on one detector varies by up to two thirds, that of `burst-vetoes` 3.6-fold, and a single pick's cost 17-fold.
- 19997, 249106, 567641 and `juno` kept their data in `/dev/shm` for the standard search, under both builds. So did the second list of rows.
- The first turns compiled the loops. Several of 0.6.2's loads were dearer in that turn, so the median ratio for a load was 1.02, 1.28 and 1.17 in the three turns. It leaves out the client's CPU.
- The host took under 9 CPU seconds from each turn. No profile was taken.

| Detector | Shape | Radioactivity, Hz | Bursts in 80 million entries | Also |
|---|---|---|---|---|
| 282985 | 2 modules | 457 | None | Outer muons at 345 Hz |
| 19997 | 13.8 m | 160 | 1, 1 s | Captures at 8 MeV, radon at 36 Hz, outer muons at 212 Hz |
| 475804 | 16.9 m | 24 | 4, 5 s in all | Captures at 8 MeV, radon at 17 Hz |
| 249106 | 11.1 m | 21 | 1, under 1 s | Captures at 0.55 MeV |
| 858623 | 19.7 m | 44 | 3, 41 s | Captures at 0.55 MeV, outer muons at 218 Hz, 29 more flags |
| 912460 | 13.2 m | 63 | 3, 4 s | 32 more flags |
| 567641 | 3.0 m | 437 | 4, 10 s | |
| 16797 | 6.3 m | 262 | None | 23 more flags |

### Medians of the second timing

The standard search, in the [same units](#the-standard-search) as before:

| Detector | 0.6.2: ns | gain | New: ns | gain | Median search: 0.6.2 → new | Load µs: 0.6.2 → new | Disk: 0.6.2 → new |
|---|---|---|---|---|---|---|---|
| 16797 | 48.2 | 0.043 | 0.947 | 2.3 | 11 → 0.744 | 0.80 → 0.84 (1.05x) | 31.1 → 37.5 |
| 19997 | 60.7 | 0.013 | 0.969 | 0.88 | 8.55 → 0.705 | 0.85 → 1.03 (1.21x) | 34.0 → 41.1 |
| 249106 | 29.3 | 0.043 | 0.63 | 2.0 | 12.2 → 0.475 | 0.92 → 1.16 (1.27x) | 40.8 → 48.2 |
| 282985 | 15.2 | 0.61 | 11.1 | 0.89 | 11.7 → 10.4 | 0.45 → 0.65 (1.46x) | 17.5 → 23.2 |
| 475804 | 20.2 | 0.011 | 0.509 | 0.52 | 3.87 → 0.458 | 0.78 → 0.95 (1.21x) | 31.6 → 38.8 |
| 567641 | 38.4 | 0.09 | 2.16 | 1.5 | 21.7 → 2.16 | 0.72 → 0.87 (1.20x) | 32.2 → 39.1 |
| 858623 | cut off | 0 | 2.54 | 0.80 | 14.6 → 2.23 | 1.11 → 1.51 (1.36x) | 59.9 → 66.7 |
| 912460 | 14.1 | 0.1 | 0.649 | 2.2 | 10.4 → 0.715 | 0.83 → 0.93 (1.11x) | 36.6 → 44.4 |
| juno | 5.82 | 0.092 | 0.289 | 1.7 | 2.06 → 0.284 | 0.73 → 0.81 (1.12x) | 31.5 → 37.8 |
| harsh | 31.2 | 0.057 | 0.59 | 3.4 | 4.87 → 0.518 | 0.59 → 0.83 (1.39x) | 32.2 → 39.3 |

Of the eight drawn detectors, the new build's median is 0.96 ns and its worst 11.1. Its median gain was 1.16, 1.31 and 1.27 in the three turns.
A few dear searches raise 0.6.2's means: by each detector's median search, the new build costs 11 times less on the median detector, not 43.

| Kind | Median gain | Worst detector | Worst turn |
|---|---|---|---|
| `low-threshold` | 1.4 | 0.58 | 0.52 |
| `bi-po` | 0.66 | 0.47 | 0.41 |
| `li-9` | 0.82 | 0.40 | 0.31 |
| `muon-followers` | 0.83 | 0.47 | 0.45 |
| `singles` | 0.61 | 0.42 | 0.27 |
| `off-time` | 0.55 | 0.53 | 0.40 |
| `shifts` | 0.94 | 0.64 | 0.44 |
| `hours` | 0.31 | 0.22 | 0.21 |
| `burst-vetoes` | 0.21 | 0.077 | 0.039 |

One event by number, in its dearest wording, cost 2.0 to 3.4 ms in eight runs and 23 to 41 ms in four, against a target of 2. The cause of the four is not known.
A thousand cost 30 to 53 ms, against a target of 20.

### Every run of the second timing

The columns are [as before](#standard-searches).

| Detector | Million entries | Build | Turn | ns | Gain | Median search | Dearest search | Loop | First search | Load µs | Disk | Cut off |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 16797 | 80 | 0.6.2 | 1 | 45.7 | 0.0435 | 11 | 282 | 1.99 | 2.41 | 0.832 | 31.1 | 0/12 |
| 16797 | 80 | 0.6.2 | 2 | 48.2 | 0.0374 | 11.3 | 298 | 1.8 | 2.54 | 0.796 | 31.1 | 0/12 |
| 16797 | 80 | 0.6.2 | 3 | 48.3 | 0.0484 | 11 | 313 | 2.34 | 1.51 | 0.794 | 31.1 | 0/12 |
| 16797 | 80 | new | 1 | 0.947 | 2.34 | 0.744 | 3.09 | 2.21 | 0.217 | 0.839 | 37.5 | 0/12 |
| 16797 | 80 | new | 2 | 0.772 | 2.7 | 0.626 | 2.35 | 2.08 | 0.255 | 0.989 | 37.5 | 0/12 |
| 16797 | 80 | new | 3 | 0.981 | 1.89 | 0.952 | 2.69 | 1.85 | 0.323 | 0.833 | 37.5 | 0/12 |
| 19997 | 80 | 0.6.2 | 1 | 61.6 | 0.012 | 9.56 | 494 | 0.742 | 6.77 | 1.14 | 34 | 0/12 |
| 19997 | 80 | 0.6.2 | 2 | 59.8 | 0.013 | 8.55 | 491 | 0.778 | 10.4 | 0.849 | 34 | 0/12 |
| 19997 | 80 | 0.6.2 | 3 | 60.7 | 0.0152 | 8.16 | 503 | 0.92 | 5.26 | 0.835 | 34 | 0/12 |
| 19997 | 80 | new | 1 | 0.969 | 0.88 | 0.628 | 2.44 | 0.852 | 5.77 | 1.08 | 41.1 | 0/12 |
| 19997 | 80 | new | 2 | 1.12 | 0.844 | 0.788 | 2.7 | 0.949 | 4.27 | 1.03 | 41.1 | 0/12 |
| 19997 | 80 | new | 3 | 0.957 | 1.01 | 0.705 | 2.12 | 0.966 | 4.18 | 0.999 | 41.1 | 0/12 |
| 249106 | 80 | 0.6.2 | 1 | 30.5 | 0.0387 | 12.8 | 138 | 1.18 | 2.63 | 1.21 | 40.8 | 0/12 |
| 249106 | 80 | 0.6.2 | 2 | 27.2 | 0.0429 | 10.2 | 124 | 1.17 | 1.58 | 0.906 | 40.8 | 0/12 |
| 249106 | 80 | 0.6.2 | 3 | 29.3 | 0.0452 | 12.2 | 143 | 1.33 | 1.58 | 0.916 | 40.8 | 0/12 |
| 249106 | 80 | new | 1 | 0.63 | 2 | 0.532 | 1.72 | 1.26 | 0.149 | 1.18 | 48.2 | 0/12 |
| 249106 | 80 | new | 2 | 0.635 | 1.91 | 0.475 | 2.15 | 1.21 | 0.158 | 1.16 | 48.2 | 0/12 |
| 249106 | 80 | new | 3 | 0.548 | 2.35 | 0.413 | 1.73 | 1.29 | 0.17 | 1.05 | 48.2 | 0/12 |
| 282985 | 80 | 0.6.2 | 1 | 16.1 | 0.536 | 12.6 | 35.8 | 8.63 | 1.6 | 0.708 | 17.5 | 0/12 |
| 282985 | 80 | 0.6.2 | 2 | 15.2 | 0.608 | 11.7 | 37.2 | 9.25 | 1.35 | 0.446 | 17.5 | 0/12 |
| 282985 | 80 | 0.6.2 | 3 | 13.7 | 0.727 | 10.5 | 31.8 | 9.95 | 1.05 | 0.443 | 17.5 | 0/12 |
| 282985 | 80 | new | 1 | 12.5 | 0.838 | 12.4 | 22.6 | 10.5 | 1.59 | 0.673 | 23.2 | 0/12 |
| 282985 | 80 | new | 2 | 9.4 | 1.03 | 8.79 | 19.4 | 9.66 | 1.01 | 0.652 | 23.2 | 0/12 |
| 282985 | 80 | new | 3 | 11.1 | 0.886 | 10.4 | 20.4 | 9.84 | 1.42 | 0.645 | 23.2 | 0/12 |
| 475804 | 80 | 0.6.2 | 1 | 21.2 | 0.00893 | 3.99 | 128 | 0.19 | 6.24 | 1.08 | 31.6 | 0/12 |
| 475804 | 80 | 0.6.2 | 2 | 20.2 | 0.0111 | 3.87 | 110 | 0.224 | 2.35 | 0.715 | 31.6 | 0/12 |
| 475804 | 80 | 0.6.2 | 3 | 18.9 | 0.0118 | 3.7 | 104 | 0.224 | 2.96 | 0.783 | 31.6 | 0/12 |
| 475804 | 80 | new | 1 | 0.489 | 0.552 | 0.405 | 1.1 | 0.27 | 0.501 | 1.05 | 38.8 | 0/12 |
| 475804 | 80 | new | 2 | 0.509 | 0.522 | 0.484 | 0.962 | 0.266 | 1.7 | 0.946 | 38.8 | 0/12 |
| 475804 | 80 | new | 3 | 0.596 | 0.379 | 0.458 | 1.52 | 0.226 | 1.75 | 0.944 | 38.8 | 0/12 |
| 567641 | 81 | 0.6.2 | 1 | 38.3 | 0.0905 | 21.7 | 233 | 3.47 | 16.7 | 0.722 | 32.2 | 0/12 |
| 567641 | 81 | 0.6.2 | 2 | 40.7 | 0.0686 | 23.7 | 244 | 2.79 | 23.9 | 0.679 | 32.2 | 0/12 |
| 567641 | 81 | 0.6.2 | 3 | 38.4 | 0.107 | 21.7 | 235 | 4.1 | 13.8 | 0.754 | 32.2 | 0/12 |
| 567641 | 81 | new | 1 | 2.39 | 1.44 | 2.45 | 3.86 | 3.44 | 0.676 | 0.866 | 39.1 | 0/12 |
| 567641 | 81 | new | 2 | 2.11 | 1.59 | 2.16 | 3.56 | 3.36 | 0.71 | 1.01 | 39.1 | 0/12 |
| 567641 | 81 | new | 3 | 2.16 | 1.52 | 2.12 | 3.34 | 3.29 | 0.685 | 0.844 | 39.1 | 0/12 |
| 858623 | 84 | 0.6.2 | 1 | cut off | 0 | 14.6 | cut off | 2.04 | 2.62 | 1.39 | 59.9 | 2/12 |
| 858623 | 84 | 0.6.2 | 2 | cut off | 0 | 13.1 | cut off | 2.28 | 2.32 | 1.09 | 59.9 | 2/12 |
| 858623 | 84 | 0.6.2 | 3 | cut off | 0 | 15.9 | cut off | 2.29 | 2.39 | 1.11 | 59.9 | 2/12 |
| 858623 | 84 | new | 1 | 2.45 | 0.865 | 2.23 | 5.25 | 2.12 | 1.76 | 1.54 | 66.7 | 0/12 |
| 858623 | 84 | new | 2 | 2.72 | 0.76 | 2.36 | 6.14 | 2.07 | 1.47 | 1.35 | 66.7 | 0/12 |
| 858623 | 84 | new | 3 | 2.54 | 0.8 | 2.11 | 6.34 | 2.03 | 1.52 | 1.51 | 66.7 | 0/12 |
| 912460 | 80 | 0.6.2 | 1 | 15 | 0.0961 | 10.4 | 55.8 | 1.44 | 5.89 | 0.899 | 36.6 | 0/12 |
| 912460 | 80 | 0.6.2 | 2 | 14.1 | 0.101 | 10.4 | 47.6 | 1.42 | 5.56 | 0.82 | 36.6 | 0/12 |
| 912460 | 80 | 0.6.2 | 3 | 13.5 | 0.111 | 9.19 | 46.7 | 1.5 | 4.75 | 0.835 | 36.6 | 0/12 |
| 912460 | 80 | new | 1 | 0.649 | 2.13 | 0.715 | 1.24 | 1.38 | 0.76 | 0.928 | 44.4 | 0/12 |
| 912460 | 80 | new | 2 | 0.669 | 2.63 | 0.722 | 1.38 | 1.76 | 1 | 1.04 | 44.4 | 0/12 |
| 912460 | 80 | new | 3 | 0.634 | 2.16 | 0.644 | 1.05 | 1.37 | 0.844 | 0.842 | 44.4 | 0/12 |
| juno | 80 | 0.6.2 | 1 | 6.92 | 0.0807 | 2.22 | 29.9 | 0.558 | 5 | 0.727 | 31.5 | 0/12 |
| juno | 80 | 0.6.2 | 2 | 4.93 | 0.113 | 1.39 | 21.7 | 0.554 | 4.09 | 0.644 | 31.5 | 0/12 |
| juno | 80 | 0.6.2 | 3 | 5.82 | 0.0924 | 2.06 | 24.6 | 0.538 | 5.44 | 0.784 | 31.5 | 0/12 |
| juno | 80 | new | 1 | 0.268 | 1.69 | 0.278 | 0.465 | 0.453 | 0.394 | 0.79 | 37.8 | 0/12 |
| juno | 80 | new | 2 | 0.289 | 2.37 | 0.284 | 0.449 | 0.686 | 0.444 | 0.861 | 37.8 | 0/12 |
| juno | 80 | new | 3 | 0.32 | 1.52 | 0.307 | 0.478 | 0.485 | 0.504 | 0.815 | 37.8 | 0/12 |
| harsh | 81 | 0.6.2 | 1 | 31.2 | 0.0571 | 4.87 | 311 | 1.78 | 1.61 | 0.574 | 32.2 | 0/12 |
| harsh | 81 | 0.6.2 | 2 | 34.4 | 0.0563 | 4.81 | 351 | 1.94 | 1.46 | 0.656 | 32.2 | 0/12 |
| harsh | 81 | 0.6.2 | 3 | 30.9 | 0.0581 | 4.92 | 311 | 1.8 | 1.83 | 0.595 | 32.2 | 0/12 |
| harsh | 81 | new | 1 | 0.664 | 2.97 | 0.62 | 1.68 | 1.97 | 0.205 | 0.844 | 39.3 | 0/12 |
| harsh | 81 | new | 2 | 0.542 | 4.88 | 0.518 | 1.17 | 2.64 | 0.139 | 0.828 | 39.3 | 0/12 |
| harsh | 81 | new | 3 | 0.59 | 3.39 | 0.479 | 1.74 | 2 | 0.242 | 0.704 | 39.3 | 0/12 |

The other kinds, on the new build: the nodes' CPU in ms, as the mean of three searches, with the gain in brackets. 282985 draws no `hours` search.

| Kind | Detector | Turn 1 | 2 | 3 |
|---|---|---|---|---|
| low-threshold | 19997 | 591 (0.517) | 486 (0.576) | 470 (0.709) |
| low-threshold | 249106 | 106 (1.39) | 89.9 (1.83) | 105 (1.74) |
| low-threshold | 282985 | 69.1 (0.526) | 67.2 (1.18) | 57.6 (1.2) |
| low-threshold | 475804 | 114 (1.63) | 185 (1.11) | 130 (1.52) |
| bi-po | 19997 | 274 (0.472) | 226 (0.61) | 255 (0.475) |
| bi-po | 249106 | 50.6 (0.589) | 52.2 (0.827) | 55.4 (0.893) |
| bi-po | 282985 | 384 (0.581) | 334 (0.762) | 369 (0.687) |
| bi-po | 475804 | 114 (0.639) | 161 (0.415) | 121 (0.661) |
| li-9 | 19997 | 20.3 (0.968) | 17.6 (1.01) | 19.6 (1.26) |
| li-9 | 249106 | 17.5 (2.51) | 18.7 (2.48) | 18.4 (2.71) |
| li-9 | 282985 | 91.5 (0.605) | 108 (0.672) | 103 (0.64) |
| li-9 | 475804 | 16.2 (0.308) | 17 (0.421) | 18.3 (0.397) |
| muon-followers | 19997 | 54.1 (0.496) | 57.1 (0.471) | 68.8 (0.454) |
| muon-followers | 249106 | 15.1 (0.816) | 16.7 (0.896) | 13.3 (1.11) |
| muon-followers | 282985 | 29 (0.955) | 34.4 (1.2) | 24.5 (1.54) |
| muon-followers | 475804 | 8.11 (0.763) | 10.7 (0.699) | 10 (0.767) |
| singles | 19997 | 77.8 (0.632) | 90.5 (0.588) | 82.6 (0.619) |
| singles | 249106 | 27.1 (0.27) | 23.2 (0.451) | 26.9 (0.424) |
| singles | 282985 | 44 (0.56) | 33.9 (1.03) | 44.6 (0.703) |
| singles | 475804 | 20.6 (0.574) | 21.5 (0.601) | 21.1 (0.699) |
| off-time | 19997 | 299 (0.834) | 305 (0.818) | 332 (0.738) |
| off-time | 249106 | 231 (0.546) | 237 (0.548) | 248 (0.501) |
| off-time | 282985 | 2658 (0.401) | 1945 (0.578) | 2084 (0.53) |
| off-time | 475804 | 150 (0.511) | 156 (0.588) | 152 (0.564) |
| shifts | 19997 | 228 (1.34) | 231 (1.1) | 214 (1.19) |
| shifts | 249106 | 181 (0.684) | 175 (0.847) | 209 (0.668) |
| shifts | 282985 | 3411 (0.443) | 2778 (0.654) | 2965 (0.635) |
| shifts | 475804 | 44.5 (0.808) | 34.5 (1.54) | 39.4 (1.24) |
| hours | 19997 | 1506 (0.41) | 1456 (0.28) | 1428 (0.385) |
| hours | 249106 | 309 (0.209) | 314 (0.25) | 341 (0.216) |
| hours | 475804 | 400 (0.289) | 413 (0.314) | 456 (0.314) |
| burst-vetoes | 19997 | 17.2 (0.324) | 19.7 (0.29) | 16.5 (0.371) |
| burst-vetoes | 249106 | 15.8 (0.0392) | 6.58 (0.0833) | 7.74 (0.0771) |
| burst-vetoes | 282985 | 4.96 (5.73) | 10.4 (3.33) | 11.2 (3.7) |
| burst-vetoes | 475804 | 15.4 (0.0867) | 8.14 (0.31) | 18.6 (0.102) |
| 1 event by number | 19997 | 2.56 | 3.41 | 1.98 |
| 1 event by number | 249106 | 22.6 | 40.9 | 2.41 |
| 1 event by number | 282985 | 2.61 | 2.39 | 3.11 |
| 1 event by number | 475804 | 24.5 | 2.67 | 23.2 |
| 1,000 events | 19997 | 53.3 | 39.6 | 47.4 |
| 1,000 events | 249106 | 39.4 | 45.3 | 47.2 |
| 1,000 events | 282985 | 30.3 | 43.5 | 44.2 |
| 1,000 events | 475804 | 39 | 41.2 | 51.2 |

## Single runs at 300 million entries

These are apart from both timings, and flatter: they use seed 220816015, **on which the engine had by then been tuned**. Each detector ran once, at `c02c5fa4`, under `perf`, on the AVX2 machine.
Ten standard searches were asked, and then asked again. Figures are the nodes' CPU in ms. Only the first asking compares with the target.

| Detector | Asked | Each search | Mean | The better loop's mean | Gain |
|---|---|---|---|---|---|
| 661289 | First | 1513 147 238 180 140 101 135 170 105 183 | 291 | 336 | 1.2 |
| 661289 | Again | 582 108 145 118 117 109 96 108 91 656 | 213 | 336 | 1.6 |
| 32458 | First | 763 75 76 85 180 215 118 148 252 70 | 198 | 713 | 3.6 |
| 32458 | Again | 149 50 52 62 128 97 86 129 166 68 | 99 | 713 | 7.2 |
| 816275 | First | 215 259 149 375 357 179 99 86 221 446 | 239 | 642 | 2.7 |
| 816275 | Again | 129 193 118 194 329 134 78 72 167 55 | 147 | 642 | 4.4 |

The host took 594 CPU seconds from the run of 661289.
