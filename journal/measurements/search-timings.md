# Every timing of the search by sketches

[Performance](../../docs/performance.md) sums these up. The machine is a virtual one with 32 AMD EPYC cores (AVX2 kernels, 32 MiB of L3) and 125 GB,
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

0.4.0 took [3.3 ms](../decisions/shortlists.md#the-final-runs) here, from its shortlists. It was not timed again.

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

## The final runs

At `8a0aa65`, with `--seed 935417`, once each. Three benchmarks ran side by side, on ten cores each. The cores waited 15 s for the host in 740 s.
Cells are nodes / better loop / roofline, or as much of that as the row has. The eighth run of 300 million entries was stopped for lack of time.

| | 966398 | 759297 | 305074 | 757742 | 88096 | 161311 | 195065 | 528548 |
|---|---|---|---|---|---|---|---|---|
| **300 million:** `standard` | 1,609/1,289/93 | 501/265/129 | 785/424/131 | 801/633/160 | 562/469/75 | 725/432/130 | 896/436/170 | |
| Very first | 3,165/2,540 | 1,288/317 | 2,095/478 | 1,738/637 | 1,298/619 | 1,864/550 | 1,438/444 | |
| With 14 bytes an entry | | 479/296/115 | | | | | | |
| **40 million:** `standard` | 333/201/15 | 137/61/26 | 141/68/19 | 132/71/19 | 132/137/12 | 82/89/44 | 234/70/16 | 141/39/21 |
| With 14 bytes an entry | 371/199 | 105/48 | 128/61 | 102/97 | 178/147 | 114/65 | 174/91 | 111/52 |
| With 5; with 2.5 | 312; 670 | 201; 277 | 264; 317 | 402; 428 | 228; 237 | 222; 320 | 478; 477 | 375; 392 |
| Very first; 0.4.0's | 527; 2,978 | 259; 669 | 238; 708 | 224; 990 | 251; 759 | 169; 663 | 226; 713 | 332; 756 |
| `low-threshold` | 88/140/14 | 259/389/27 | 86/118/14 | 138/186/15 | 170/205/12 | 200/281/35 | 308/296/12 | 571/230/17 |
| `bi-po` | 391/248/17 | 497/88/32 | 221/76/20 | 107/100/19 | 136/80/14 | 216/142/45 | 324/85/16 | 304/110/23 |
| `singles` | 55/23/14 | 106/14/26 | 52/14/13 | 71/15/15 | 74/19/12 | 52/17/34 | 194/24/12 | 75/12/16 |
| `muon-followers` | 46/35/14 | 38/32/21 | 38/33/15 | 70/39/15 | 28/33/10 | 51/40/33 | 62/72/12 | 25/17/13 |
| `li-9` | 47/126/14 | 116/51/26 | 58/47/19 | 96/56/19 | 272/82/13 | 77/63/44 | 193/67/16 | 117/51/21 |
| `off-time` | 2,044/1,341/17 | 653/272/27 | 383/113/19 | 255/166/19 | 591/171/12 | 1,169/242/45 | 535/279/16 | 314/155/21 |
| `shifts` | 1,300/1,167/16 | 526/221/25 | 150/95/19 | 313/172/19 | 236/109/12 | 301/239/44 | 455/181/16 | 219/174/21 |
| `dense`; 0.4.0's | 589; 2,556 | 1,923; 4,199 | 1,152; 2,279 | 2,513; 3,228 | 2,636; 3,278 | 1,635; 4,441 | 2,143; 2,767 | 1,410; 2,989 |
| `burst`; 0.4.0's | | | 26.7; 5.95 | | 80.5; 16.3 | | 46.8; 9.9 | |
| Rows, µs a pair | 2.6 | 6.1 | 4.5 | 12.4 | 2.1 | 5.6 | 5.4 | 7.8 |
| Cut flow; count | 705; 311 | 198; 103 | 250; 154 | 145; 145 | 487; 114 | 220; 167 | 174; 145 | 124; 148 |
| Histogram; count | 564; 299 | 101; 86 | 146; 101 | 142; 272 | 126; 158 | 146; 164 | 148; 149 | 113; 143 |
| Live time; count | 1,599; 395 | 880; 105 | 354; 109 | 2,170; 137 | 1,037; 178 | 1,173; 208 | 808; 155 | 1,528; 127 |
| Sweep of 100; count | 768; 366 | 110; 85 | 233; 115 | 232; 136 | 261; 154 | 186; 202 | 206; 111 | 92; 79 |
| 10,000 shifts; count | 4,316; 303 | 1,308; 133 | 924; 150 | 3,125; 141 | 1,789; 145 | 2,133; 241 | 1,212; 144 | 1,906; 155 |
| Traffic's p99, ms | 551 (dirty) | 719 | 262 | 79 (dirty) | 368 | 195 | 107 | 171 |
| Bytes on disk | 22.0 | 32.0 | 25.4 | 40.6 | 32.2 | 41.1 | 41.2 | 41.0 |
| Load speed by 0.4.0's | 0.77 | 0.66 | 0.80 | 0.62 | 1.04 | 1.16 | 0.74 | 0.82 |

The second generator gave no figures. Seeds 93907489 and 467105059, at 40 million entries, were both stopped after 190 s, while waiting for a count.
The first look had taken 140 s for 50 million. Whether these searches were slow or stuck is not known: a smaller run did not finish building in time.

A third seed, 946775465, then ran to its end at `8ce238a` with 10 million entries, on a machine at a load of 100, with no wrong answer. Later searches gained: reactor 2.5x,
without vetoes 0.80x, last runs 0.78x, off-time 0.37x, long window 0.54x, low threshold 1.3x, Bi-Po 0.37x, muon followers 0.63x, Li-9 3.2x, singles 1.05x, low singles 0.14x,
pulse shape 0.76x, flagged events 0.50x. One more reactor search after all the others gained only 0.94x.

The two stopped seeds then ran to their end on the same busy machine, with no wrong answer. They had been slow, not stuck: **the long window has a cliff.** All its time is on
one node, so a burst is the likely cause, but it was not profiled, nor run on 0.4.0. Some searches hit the benchmark's time limit, and their counts are unchecked.

| Gain of later searches | 467105059 | 93907489 |
|---|---|---|
| Reactor; without vetoes; last runs | 3.1; 1.2; 0.32 | 2.7; 0.52; 0.16 |
| Long window (CPU seconds) | **0.0014** (121; the first over 310) | **under 0.0005** (over 273) |
| Off-time; low threshold; Bi-Po | 0.36; 8.7; 0.34 | 0.19; 2.1; 0.15 |
| Muon followers; Li-9 | 0.34; 5.2 | 0.48; 4.1 |
| Singles; low singles | 1.06; 0.56 | 0.58; 0.54 |
| Pulse shape; flagged events | 1.5; 0.97 | 0.98; 0.17 |

## Figures of 0.4.0 that were not taken again

These were taken during development **on a busy machine**, with load averages of up to 140. Each is a ratio of times.

| | Against | Measured | Target | Benchmark |
|---|---|---|---|---|
| A sweep of 50 or 100 searches, warm | One search | 1.1x to 3.0x | 5x: met | `sweeps` |
| One with millions of pairs; one of energy scales | The same | 6.6x; 6.8x | **Missed** | The same |
| 1,000 shifts; live time by interval | One call | 0.8x to 1.6x; 0.8x to 1.2x | 2x: met | The same |
| A new table by run and a 20 by 20 map | No tables | 0.9x to 1.4x | 1.5x: met | `calibrations` |
| The same, counting off-time pairs; two kinds with `skims=False` | The same | 1.7x; 1.6x and 1.8x | **Missed** | The same |
| Tables of 13,000, 100,000 and a million cells | The same, 7 ms | 2.3x, 13x and 67x | **Missed** | The same |
| A weighted histogram | No weight | 0.9x to 1.3x | | The same |
| `at_least`, `sums` and `closest`, an event, in windows up to 1 s | An eighth of the burst | 0.1x to 1.1x | 1.5x: met | `multiplicity` |
| `sums`; `closest`, in a window longer than the burst | The same | 3.7x; 1.8x | **Missed** | The same |
| A fetch from a table: records of 20 kB; of 50 bytes | The plain fetch | 0.9x to 1.2x; 1.1x to 1.9x | | `offline-cuts` |
