# Sure pairs from masks

**Problem.** In radon, 1 to 2% of the rows are results of a Bi-Po search. A loop takes 100 to 150 ns for each, and Corrow took over 400. With formulas in vectors the profile was flat:
marking prompts, finding their neighbours, sorting, and for each pair its tables, times and distance. Yet nine pairs in ten pass beyond doubt.

## Design

For a count, `SurePairs` holds a word of prompts against the entries 1, 2, ... after them. Each test gives two masks, for "may" and for "surely". Pairs in all the second kind are counted by their bits. The others go the usual way, so nothing is judged twice in code.

| Question | Choice | Why |
|---|---|---|
| Time | Gaps of 16 bits, between times that are rounded first | The gaps of 8 bits that mark prompts are each rounded down, so they say "may" alone |
| Vetoes | A prompt is not sure if any event that may veto it is near in time | That is no further copy of the vetoes, and holds for any `where` and any class |
| When | If the last stretch had over half a candidate in a word, and a quarter more for each event that is looked for | Books can't tell how many pairs there are. The two costs are estimates from profiles, and were not tuned |

## What it gained by itself

Nanoseconds a row, before and after, as the mean of four searches of seed 220816015 by `experiments/index`. Both programs ran at once on one core. Every count was the loop's.
These are second turns, whose maybes mostly come from the cache; first turns are in brackets.

| Detector | Bi-Po | Low threshold | The loops |
|---|---|---|---|
| 32458 | 2.51 → 1.82 (5.1 → 4.5) | 3.39 → 2.98 | 2.27; 7.05 |
| 816275 | 2.82 → 2.23 (3.7 → 3.2) | 2.29 → 2.42 | 4.80; 8.78 |
| 687414 | 2.82 → 2.64 (4.2 → 4.2) | 1.54 → 1.48 | 3.29; 2.63 |
| 576487 | 1.78 → 1.68 (2.4 → 2.5) | 1.95 → 1.87 | 2.32; 5.05 |

The best search went from 2.86 to 1.40. Searches with few pairs, which never take this way, moved by up to 30% either way, so that is the noise of one search.
A first turn gains little, since it reads a tenth of its pairs from the disk's cache at over a microsecond each.

Ten bugs were planted, in the margins of time and distance, crowds, wild fits, shared codes and vetoes' windows. The drawn searches caught nine. A muon in the segment before needed a test of its own.

## On fresh detectors, through a cluster, the targets are missed

One run of 70076c42, which also has [estimates in vectors](estimates-in-vectors.md) and [the new codes](where-codes-go.md), at a load of about 90. Each search was asked once, and every answer was right. No older build ran beside it.

```sh
./dev bench detectors --seed 1271037062 --draw 4 --entries 3e7 --cores 4 --searches 3 --burst 3 --give-up 5 --rows singles bi-po low-threshold
```

| Gain on the better loop | 678732 | 42431 | 167022 | 322405 | Median; the target is 2 |
|---|---|---|---|---|---|
| Single events | 0.23 | 0.35 | 0.81 | 0.28 | 0.31 |
| Bi-Po | 0.36 | 0.47 | 2.2 | 0.68 | 0.58 |
| Low threshold | 0.60 | 0.64 | 2.7 | 0.79 | 0.71 |

So the engine's benchmark flatters again. On 20 million entries of 678732, single events cost the nodes 65 ms, the engine's first turn about 38, its second 21, and the loop 11.5.
In the engine alone, with all other changes since the first profile, those went from 1.39 to 1.03 ns a row, though one of the three rose from 1.49 to 1.92. Bi-Po went from 13.9 to 7.2.
Looks around events lead that profile of single events. The nodes were not profiled.

## Left

| It gains little or nothing with | Since |
|---|---|
| Muons at 155 Hz | Listing them costs more than forming the pairs. They lie in the same layer, so their windows could be masks too |
| An energy that is corrected by `r` | One column must say yes alone |
| A `where` beyond a sphere or an equal column | It is not tried |
| Rows and histograms | They need each pair |
