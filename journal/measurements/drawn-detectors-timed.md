# Drawn detectors at 100 million entries

**Question.** The standard search had been timed on new detectors only at 24 million entries, [on a crowded machine](../decisions/standard-search.md#whole-nodes-on-six-new-detectors), where it gained 1.4 on the better loop. Does size bring the target of 10, and 3 on the worst?

**No: it gains 2.0 on the median detector and 0.57 on the worst.** 0.8.0 gains 1.4 and 0.32. No answer was wrong, and no search was cut off or left out.

| Search | Gain of 0.8.0: median; worst | Now | Cost by 0.8.0's: median; worst |
|---|---|---|---|
| Standard | 1.4; 0.32 | 2.0; 0.57 | 0.78; 2.3 |
| Low threshold | 1.7; 0.90 | 0.29; 0.17 | 7.5; 22 |
| Bi-Po | 1.4; 0.71 | 1.3; 0.28 | 1.4; 3.1 |
| Singles | 0.71; 0.29 | 1.2; 0.43 | 0.60; 0.89 |
| Muons' followers | 1.7; 0.28 | 3.2; 0.23 | 0.58; 1.1 |
| Li-9 | 1.7; 0.51 | 1.7; 1.0 | 0.72; 4.2 |
| Off-time | 0.66; 0.41 | 0.56; 0.36 | 1.2; 1.9 |

- **Low thresholds cost 3 to 22 times what they did.** They take 15 to 29 ns an entry on the five detectors without modules, which suggests that no skim serves them. No profile was taken.
- On the modules of 73061 the standard search costs 2.3 times what it did, and Li-9 four times.
- On three detectors the standard search costs 42 to 55 ms, about the roofline of a scan. Where captures are at 8 MeV the loop is near that too, so a gain of 10 would need about 5 ms from all seven nodes.

## Method

`88a6d776` and `d7885fde` (0.8.0) ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. So `305686f8`, which changes the choice of skims, is not timed.
The seed was drawn just before, and the detectors are its `--draw 6`. The disk held three at a time, each with seven nodes on five cores of its own, so there were two sittings.
Both builds had the new benchmark, client and generator, through `--programs`. The wait after a load took 15% of a core for quiet, in place of 4.5%, which idle nodes of 0.8.0 have exceeded before.

```sh
taskset -c 0-4 ./dev bench detectors --seed 990813865 --detectors 73061 --entries 1e8 --cores 5 --searches 5 --give-up 8 \
  --rows standard low-threshold bi-po singles muon-followers li-9 off-time
```

The first run of each sitting was 0.8.0's, and also compiled the loops. In the second sitting that took 14111 past the run's limit of 140 s before its load had ended, so it has two runs of 0.8.0. It may also have disturbed 756768's first run.

## Every run

In their order, in ms of the nodes' CPU. Other kinds have their gain in brackets. 756768 and 14111 have 104 million entries.

| Detector | Build | Load, s | Very first | Standard: mean; median; worst | Loop | Roofline | Gain | Low threshold | Bi-Po | Singles | Muons' followers | Li-9 | Off-time | Bytes an entry |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 73061 | 0.8.0 | 73.7 | 832 | 381; 325; 740 | 343 | 23.1 | 0.9 | 273 (0.867) | 393 (0.708) | 35.3 (0.61) | 19.9 (2.83) | 29.6 (3.86) | 3002 (0.592) | 25.4 |
| 73061 | 0.8.0 | 60.9 | 532 | 315; 267; 578 | 411 | 29 | 1.31 | 276 (0.957) | 379 (0.861) | 48.8 (0.587) | 26.8 (2.5) | 37 (3.71) | 3063 (0.653) | 25.4 |
| 73061 | 0.8.0 | 60.5 | 534 | 332; 296; 642 | 400 | 32.5 | 1.21 | 284 (0.956) | 449 (0.693) | 47.1 (0.55) | 19 (3.78) | 28.2 (6.55) | 3111 (0.669) | 25.4 |
| 73061 | New | 46.2 | 1077 | 781; 719; 1272 | 459 | 33.3 | 0.588 | 906 (0.341) | 1112 (0.285) | 48 (0.744) | 19.8 (3.78) | 162 (0.874) | 3760 (0.517) | 18.5 |
| 73061 | New | 45.9 | 976 | 758; 609; 1532 | 419 | 28.3 | 0.553 | 1054 (0.256) | 1154 (0.258) | 41.9 (0.533) | 22 (2.76) | 125 (1.02) | 3123 (0.609) | 18.5 |
| 73061 | New | 42.3 | 801 | 690; 603; 1223 | 396 | 29.4 | 0.574 | 944 (0.274) | 1001 (0.316) | 38.9 (0.684) | 12.6 (5.49) | 118 (1.21) | 3269 (0.588) | 18.5 |
| 765139 | 0.8.0 | 108.7 | 329 | 65.6; 57.6; 119 | 159 | 27.4 | 2.43 | 890 (0.895) | 433 (0.677) | 48 (0.763) | 57.5 (0.957) | 38.6 (1.81) | 1504 (0.67) | 40.1 |
| 765139 | 0.8.0 | 92.6 | 336 | 66.8; 49.2; 134 | 199 | 50.9 | 2.97 | 880 (0.989) | 427 (0.744) | 49.1 (1.02) | 62.8 (1.09) | 39.9 (2.2) | 1755 (0.639) | 40.1 |
| 765139 | 0.8.0 | 94 | 371 | 68.5; 60.7; 117 | 177 | 34.6 | 2.59 | 946 (0.893) | 423 (0.739) | 51 (0.937) | 50.6 (1.34) | 38.7 (2.22) | 1518 (0.692) | 40.1 |
| 765139 | New | 82.2 | 234 | 83.1; 74.7; 148 | 189 | 45.2 | 2.27 | 3268 (0.263) | 654 (0.489) | 25.8 (1.63) | 23.8 (2.57) | 36.1 (2.27) | 2947 (0.368) | 36.3 |
| 765139 | New | 81.6 | 250 | 64.5; 57.6; 114 | 184 | 36.2 | 2.85 | 2842 (0.319) | 630 (0.493) | 27 (1.62) | 26.6 (2.57) | 39 (2.24) | 2930 (0.378) | 36.3 |
| 765139 | New | 81.7 | 221 | 63.6; 59.7; 106 | 180 | 38.4 | 2.83 | 2902 (0.308) | 682 (0.475) | 29.5 (1.46) | 27.5 (2.34) | 46.1 (1.9) | 3363 (0.313) | 36.3 |
| 370371 | 0.8.0 | 116.8 | 29.8 | 45.9; 37.3; 141 | 35.1 | 34.5 | 0.764 | 88.9 (5.88) | 50.4 (3.03) | 40.2 (1.62) | 24.8 (1.4) | 18.8 (1.25) | 227 (1.29) | 38.9 |
| 370371 | 0.8.0 | 93.3 | 66.9 | 56.6; 49.9; 99.7 | 55.3 | 54.7 | 0.977 | 114 (5.03) | 65.5 (2.77) | 53.2 (1.57) | 29.4 (1.49) | 25.9 (1.12) | 280 (1.13) | 38.9 |
| 370371 | 0.8.0 | 91.5 | 43.8 | 52.9; 49.5; 85.8 | 40.7 | 38.1 | 0.769 | 114 (4.85) | 63.8 (2.5) | 49.3 (1.42) | 30.5 (1.29) | 27.4 (1) | 308 (0.976) | 38.9 |
| 370371 | New | 81 | 45.5 | 41.1; 38.9; 73.4 | 50.1 | 43.4 | 1.22 | 2549 (0.224) | 90.5 (1.88) | 34.4 (2.08) | 20.8 (1.98) | 22.5 (1.35) | 210 (1.47) | 32.2 |
| 370371 | New | 80.2 | 49.5 | 42.3; 36.2; 82.1 | 40.3 | 41.7 | 0.954 | 2524 (0.219) | 83.1 (2.02) | 35.8 (2.19) | 16.4 (2.61) | 23.3 (1.15) | 171 (1.79) | 32.2 |
| 370371 | New | 78.1 | 31.6 | 45.1; 43.1; 78.4 | 39.7 | 36.8 | 0.881 | 2561 (0.216) | 78.8 (2.17) | 32.3 (2.16) | 17 (2.33) | 22 (1.21) | 174 (1.74) | 32.2 |
| 756768 | 0.8.0 | 151.3 | 151 | 242; 115; 1232 | 163 | 39 | 0.675 | 512 (0.862) | 69.8 (1.04) | 82.6 (0.205) | 73.9 (1.47) | 80.9 (1.53) | 1062 (0.305) | 49.4 |
| 756768 | 0.8.0 | 101.3 | 140 | 130; 81.8; 329 | 209 | 50.6 | 1.61 | 189 (2.47) | 39.8 (1.97) | 68.9 (0.327) | 61 (2.09) | 58.1 (2.65) | 676 (0.545) | 49.4 |
| 756768 | 0.8.0 | 110.2 | 127 | 118; 79.7; 271 | 235 | 48.1 | 1.99 | 187 (2.47) | 40.7 (2.16) | 68 (0.327) | 59.5 (2.23) | 62.1 (2.8) | 704 (0.595) | 49.4 |
| 756768 | New | 100.3 | 64.3 | 53.2; 44.5; 111 | 238 | 46.7 | 4.48 | 1520 (0.335) | 50 (1.74) | 65.1 (0.407) | 21.6 (6.09) | 29.9 (4.95) | 965 (0.365) | 49.5 |
| 756768 | New | 95.2 | 90.1 | 55; 52.4; 114 | 215 | 56.1 | 3.9 | 1879 (0.245) | 36.4 (2.27) | 29.8 (0.636) | 25.9 (4.49) | 33.5 (4.34) | 1060 (0.324) | 49.5 |
| 756768 | New | 105.5 | 108 | 65.6; 58.7; 153 | 216 | 45.5 | 3.3 | 1576 (0.309) | 38.7 (2.16) | 36.3 (0.553) | 24.5 (5.01) | 38.1 (4.14) | 1025 (0.391) | 49.5 |
| 14111 | 0.8.0 | 111.4 | 2075 | 322; 198; 838 | 718 | 59.7 | 2.23 | 353 (2.49) | 514 (1.23) | 69.5 (0.877) | 33.7 (2.78) | 207 (1.13) | 2580 (0.935) | 62.4 |
| 14111 | 0.8.0 | 120.1 | 2691 | 341; 238; 817 | 732 | 66.8 | 2.14 | 370 (2.42) | 566 (1.1) | 80.3 (0.805) | 40.9 (2.37) | 214 (1.12) | 2680 (0.905) | 62.4 |
| 14111 | New | 89 | 839 | 257; 214; 501 | 749 | 108 | 2.91 | 3330 (0.277) | 1735 (0.386) | 36.8 (1.86) | 22.1 (4.21) | 100 (2.46) | 3212 (0.778) | 41.9 |
| 14111 | New | 88.6 | 759 | 252; 223; 479 | 723 | 61 | 2.87 | 2937 (0.299) | 1649 (0.388) | 35.5 (2.12) | 19.6 (4.57) | 121 (1.79) | 3408 (0.69) | 41.9 |
| 14111 | New | 90.9 | 765 | 237; 205; 442 | 812 | 71.3 | 3.42 | 2941 (0.329) | 1668 (0.431) | 34 (2.18) | 21.9 (5.46) | 125 (2.07) | 3696 (0.684) | 41.9 |
| 43535 | 0.8.0 | 169.6 | 274 | 158; 122; 365 | 46.4 | 32.6 | 0.293 | 352 (0.961) | 67 (1.24) | 211 (0.232) | 99.9 (0.234) | 77.5 (0.483) | 567 (0.34) | 55.6 |
| 43535 | 0.8.0 | 118.8 | 274 | 125; 103; 289 | 48.4 | 32.8 | 0.387 | 236 (1.57) | 55.9 (1.61) | 194 (0.287) | 86.5 (0.291) | 78 (0.512) | 441 (0.423) | 55.5 |
| 43535 | 0.8.0 | 124.3 | 607 | 164; 115; 599 | 52.1 | 35.6 | 0.317 | 547 (0.673) | 59.7 (1.65) | 208 (0.307) | 85.2 (0.283) | 69 (0.591) | 465 (0.407) | 55.5 |
| 43535 | New | 83.9 | 77.1 | 47.9; 47.8; 72 | 56.9 | 37.4 | 1.19 | 2286 (0.168) | 40.6 (2.34) | 126 (0.434) | 94.4 (0.231) | 31.7 (1.17) | 323 (0.665) | 39.6 |
| 43535 | New | 77.4 | 73.9 | 41.9; 36.7; 62.2 | 51.9 | 34 | 1.24 | 2449 (0.16) | 45.7 (1.79) | 139 (0.373) | 96.3 (0.223) | 31.4 (1.24) | 374 (0.517) | 39.6 |
| 43535 | New | 88.4 | 61.2 | 45; 44.1; 69.7 | 56.8 | 41.2 | 1.26 | 2457 (0.168) | 48.7 (2.13) | 134 (0.525) | 107 (0.253) | 31.6 (1.41) | 449 (0.531) | 39.6 |

## Low thresholds are a debt, and not a choice

They cost 15 to 33 ns an entry on all six detectors, which is the cost of all rows: no skim holds their members. 0.8.0 tested resident bytes. Nothing here shows that this is best overall.
The pipeline stays because the standard search is cheaper on five of the six, because the dearest search of a balloon fell from 99 loops to under 6, and because the old engine can't read format 7.
Codes that only exclude were [rejected by arithmetic](../decisions/bulk.md) before this was known, so that sum should be done again, from a profile of detector 370371. [It has been](../decisions/common-pairs.md), and a skim now holds most of these pairs.
