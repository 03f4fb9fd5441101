# Release 0.9.0 on six new detectors

**Question.** After [the last timing](drawn-detectors-timed.md), skims took in [common pairs](../decisions/common-pairs.md) and [the floor was lowered](../decisions/floor.md). What does the release cost on detectors that nobody has seen?

**The standard search gains 2.2 on the median detector and 0.27 on the worst, which misses the targets of 10 and 3.** 0.8.0 gains 1.5 and 0.29. No answer was wrong, and no search was cut off or left out.

| Search | Gain of 0.8.0: median; worst | Now | Cost by 0.8.0's: median; worst | Over 1.5 times on |
|---|---|---|---|---|
| Standard | 1.5; 0.29 | 2.2; 0.27 | 0.56; 4.9 | 708691 |
| Low threshold | 1.7; 1.3 | 3.2; 0.24 | 0.57; 7.0 | 764294, and 708691 at 5.2 |
| Bi-Po | 0.69; 0.24 | 0.75; 0.20 | 0.95; 2.8 | 708691 |
| Singles | 0.80; 0.12 | 1.1; 0.23 | 0.72; 2.9 | 708691 |
| Muons' followers | 1.7; 0.43 | 1.9; 0.17 | 0.64; 2.3 | 708691 |
| Li-9 | 1.2; 0.42 | 1.7; 0.25 | 0.63; 5.2 | 708691 |
| Off-time | 0.73; 0.27 | 0.43; 0.26 | 1.1; 2.7 | 102224, and 708691 at 1.9 |

A detector's figure is the median of its three runs.

- **On 708691, the only detector with modules, every kind costs 1.9 to 5.2 times what it did.** Each takes 5 to 11 ns an entry, even single events, which suggests that no skim serves them. No profile was taken. At `949aa80c` and 20 million entries, one run of three kinds still took 6 to 7 ns. Modules were the standard search's worst case last time too.
- On the other five, the standard search costs 0.25 to 0.68 times what it did. It still gains only 0.9 and 1.0 on two of them.
- Low thresholds are cheaper than in 0.8.0 on four detectors. On 764294 they take 23 ns an entry, the cost of all rows.
- One run's Bi-Po searches on 102224 took 702 ms, and the other two runs' 37 and 44. The cause is unknown, and the median hides it.
- Loads of the same events differ: a copy of 764294 took 64 to 69 bytes an entry, and of 102224 50 to 54.
- A load takes 0.74 to 0.97 times the CPU of 0.8.0's.

## Method

`b09d9f9a` and `d7885fde` (0.8.0) ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. So `65a80e93`, which changes the choice of skims, is not timed.
The seed was drawn just before, and the detectors are its `--draw 6`. They ran three at a time, each with seven nodes and ten cores of its own. Generating and loading used all ten, where the last timing had five, and searches used five.
Both builds had the new benchmark, client and generator, through `--programs`. The wait after a load took 15% of a core for quiet, in place of 4.5%, which idle nodes of 0.8.0 have exceeded before.

```sh
taskset -c 0-9 ./dev bench detectors --seed 875968374 --detectors 708691 --entries 1e8 --cores 5 --searches 5 --give-up 8 \
  --rows standard low-threshold bi-po singles muon-followers li-9 off-time
```

The first run was 0.8.0's, and also compiled the loops. The host kept the machine's cores waiting for 60, 39 and 3 s in all during 0.8.0's runs, and for 18, 2 and 2 s during the new build's, which may flatter the new one.
The detectors are not those of the last timing, so compare each with 0.8.0, and not with the other.

| Detector | Million entries | Shape | Captures, MeV | Radioactivity; radon, Hz | Also |
|---|---|---|---|---|---|
| 708691 | 100 | 3 modules | 8 | 106; 1.1 | Outer muons at 397 Hz, flags on 14% |
| 746133 | 100 | Radius 7.5 m | 2.2 | 109; 24 | 2 s of bursts |
| 414275 | 91 | 14.5 m | 0.55 | 23; 5 | 36 s of bursts, flags on 14% |
| 764294 | 100 | 3.9 m | 0.55 | 60; 75 | Hot spots at 55 Hz, flags on 17% |
| 102224 | 101 | 17.9 m | 0.55 | 151; 0.32 | 9 s of bursts, flags on 6% |
| 214850 | 103 | 12.8 m | 2.2 | 412; 0.75 | Hot spots at 97 Hz, 28 s of bursts |

## Every run

In their order, in ms of the nodes' CPU. Other kinds have their gain in brackets.

| Detector | Build | Load, s | Very first | Standard: mean; median; worst | Loop | Roofline | Gain | Low threshold | Bi-Po | Singles | Muons' followers | Li-9 | Off-time | Bytes an entry |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 708691 | 0.8.0 | 102.5 | 1334 | 194; 124; 784 | 217 | 28.1 | 1.12 | 126 (1.33) | 302 (0.68) | 217 (0.815) | 222 (0.431) | 108 (1.44) | 571 (0.71) | 27.1 |
| 708691 | 0.8.0 | 85 | 351 | 121; 101; 249 | 299 | 32.6 | 2.46 | 108 (2.15) | 271 (0.776) | 207 (1.08) | 245 (0.459) | 112 (1.7) | 576 (0.763) | 31.3 |
| 708691 | 0.8.0 | 75.2 | 425 | 157; 130; 344 | 203 | 29.4 | 1.29 | 143 (1.25) | 349 (0.495) | 222 (0.611) | 228 (0.38) | 110 (1.33) | 531 (0.708) | 28.1 |
| 708691 | New | 62.9 | 1049 | 910; 819; 1405 | 250 | 31.2 | 0.274 | 878 (0.189) | 1143 (0.152) | 780 (0.199) | 650 (0.143) | 800 (0.188) | 1284 (0.342) | 20.7 |
| 708691 | New | 52.7 | 925 | 600; 599; 758 | 238 | 33.7 | 0.397 | 526 (0.32) | 824 (0.217) | 503 (0.293) | 477 (0.169) | 569 (0.267) | 1015 (0.376) | 20.7 |
| 708691 | New | 63.5 | 1176 | 772; 747; 1023 | 206 | 28.1 | 0.267 | 660 (0.262) | 836 (0.195) | 620 (0.233) | 519 (0.175) | 571 (0.25) | 1102 (0.308) | 21.5 |
| 746133 | 0.8.0 | 141.7 | 61.4 | 58.7; 39.3; 239 | 220 | 26.6 | 3.76 | 435 (1.81) | 354 (0.684) | 47.3 (1.12) | 51.6 (1.47) | 57.1 (1.48) | 2079 (0.642) | 38.4 |
| 746133 | 0.8.0 | 93.3 | 87.3 | 53.1; 36.3; 189 | 242 | 28.9 | 4.56 | 377 (2.39) | 295 (0.893) | 54.1 (0.939) | 39.9 (1.79) | 54.9 (1.73) | 1735 (0.747) | 38.4 |
| 746133 | 0.8.0 | 90.1 | 97.7 | 63.2; 51.2; 203 | 223 | 27.1 | 3.54 | 398 (1.9) | 305 (0.747) | 50.6 (0.979) | 41.2 (1.62) | 45.6 (1.78) | 1553 (0.864) | 38.4 |
| 746133 | New | 90.6 | 64.7 | 33.8; 30.7; 74.3 | 221 | 27.7 | 6.53 | 223 (3.53) | 321 (0.799) | 38.1 (1.29) | 22.1 (3.23) | 24.4 (3.43) | 1607 (0.875) | 34.3 |
| 746133 | New | 78.2 | 50.6 | 39.9; 37; 73.2 | 226 | 27 | 5.66 | 207 (3.98) | 378 (0.588) | 58.2 (0.868) | 32.7 (1.93) | 32.3 (2.98) | 1754 (0.848) | 34.3 |
| 746133 | New | 82.8 | 39.4 | 43; 38.3; 84.2 | 192 | 28.3 | 4.46 | 273 (2.72) | 414 (0.527) | 37.2 (1.29) | 26.8 (2.34) | 28.2 (2.51) | 1573 (0.699) | 34.3 |
| 414275 | 0.8.0 | 197 | 567 | 451; 407; 983 | 128 | 51.4 | 0.285 | 723 (1.05) | 819 (0.29) | 620 (0.12) | 163 (0.721) | 216 (0.412) | 1090 (0.681) | 64.4 |
| 414275 | 0.8.0 | 148 | 612 | 495; 409; 1019 | 127 | 48.2 | 0.256 | 568 (1.59) | 674 (0.338) | 572 (0.123) | 158 (0.703) | 204 (0.424) | 1050 (0.701) | 64.4 |
| 414275 | 0.8.0 | 142.3 | 638 | 431; 350; 833 | 130 | 40.8 | 0.302 | 576 (1.38) | 751 (0.425) | 533 (0.151) | 132 (1.13) | 194 (0.475) | 1149 (0.581) | 64.4 |
| 414275 | New | 116.9 | 182 | 135; 119; 247 | 110 | 40.5 | 0.818 | 231 (3.41) | 231 (0.897) | 80.5 (0.762) | 103 (1.05) | 110 (0.819) | 1676 (0.429) | 55.9 |
| 414275 | New | 105.2 | 195 | 111; 89; 215 | 135 | 40.1 | 1.22 | 207 (4.4) | 188 (1.84) | 70.7 (1.2) | 98.1 (1.5) | 92.8 (0.862) | 1381 (0.472) | 55.9 |
| 414275 | New | 113.9 | 211 | 107; 88.8; 219 | 108 | 41.8 | 1.01 | 188 (3.78) | 181 (0.915) | 71.2 (0.845) | 91 (1.11) | 88.7 (0.894) | 1374 (0.547) | 55.9 |
| 764294 | 0.8.0 | 199.1 | 1415 | 599; 532; 1093 | 234 | 79.4 | 0.391 | 466 (1.27) | 2443 (0.184) | 126 (0.538) | 82.6 (1.69) | 356 (0.651) | 5006 (0.212) | 73.6 |
| 764294 | 0.8.0 | 157 | 1159 | 471; 419; 832 | 261 | 70.7 | 0.555 | 322 (1.86) | 1783 (0.269) | 93.4 (0.587) | 60.6 (2.23) | 255 (0.965) | 3686 (0.307) | 70.7 |
| 764294 | 0.8.0 | 157.7 | 1103 | 450; 390; 869 | 246 | 60.8 | 0.548 | 320 (1.83) | 1938 (0.237) | 111 (0.532) | 72.1 (1.85) | 278 (0.865) | 4072 (0.272) | 70.7 |
| 764294 | New | 165.7 | 1114 | 296; 255; 625 | 195 | 62.9 | 0.658 | 3073 (0.168) | 2552 (0.144) | 41.6 (1.15) | 38 (2.76) | 389 (0.548) | 3210 (0.294) | 66.9 |
| 764294 | New | 153.3 | 1030 | 234; 223; 436 | 212 | 58.2 | 0.905 | 2263 (0.24) | 1982 (0.22) | 34.5 (2.02) | 27.8 (5.08) | 273 (0.871) | 2360 (0.483) | 69.4 |
| 764294 | New | 132.8 | 747 | 190; 171; 404 | 206 | 62.1 | 1.08 | 2110 (0.252) | 1839 (0.202) | 31.5 (1.69) | 27.9 (4.43) | 276 (0.737) | 2308 (0.382) | 64.3 |
| 102224 | 0.8.0 | 130.8 | 112 | 70.1; 62.6; 136 | 120 | 38.6 | 1.71 | 528 (1.3) | 53.1 (2.69) | 42.7 (0.794) | 14.1 (2.06) | 33.4 (2.89) | 722 (0.646) | 49 |
| 102224 | 0.8.0 | 116.9 | 164 | 66.5; 63.1; 84 | 160 | 43.6 | 2.4 | 271 (2.75) | 44.6 (3.44) | 41.6 (0.842) | 13.5 (2.42) | 39.2 (3) | 583 (0.971) | 47 |
| 102224 | 0.8.0 | 127.8 | 92.3 | 48.6; 43.2; 76.4 | 132 | 43.7 | 2.71 | 273 (2.43) | 49.9 (2.66) | 42.4 (0.705) | 9.94 (3.1) | 29.8 (3.43) | 557 (0.898) | 50.7 |
| 102224 | New | 133.5 | 155 | 38.2; 34.2; 65.8 | 133 | 38.9 | 3.48 | 159 (4) | 36.6 (3.92) | 33.1 (0.914) | 15.6 (1.62) | 25.2 (3.36) | 1857 (0.243) | 54 |
| 102224 | New | 121 | 90.9 | 41.8; 37.7; 62 | 148 | 37.2 | 3.55 | 152 (4.24) | 702 (0.208) | 32.4 (0.939) | 15.6 (1.46) | 19.5 (4.39) | 1531 (0.314) | 50 |
| 102224 | New | 109.2 | 167 | 53.3; 50.8; 82.5 | 114 | 44.4 | 2.14 | 201 (3.1) | 44 (2.75) | 36.5 (0.734) | 27.2 (0.775) | 30.5 (2.64) | 1577 (0.262) | 50 |
| 214850 | 0.8.0 | 140.8 | 875 | 298; 229; 977 | 409 | 34.8 | 1.37 | 559 (1.37) | 941 (0.641) | 139 (1.15) | 36.4 (3.52) | 295 (0.758) | 4842 (0.722) | 39.2 |
| 214850 | 0.8.0 | 106.5 | 707 | 226; 192; 679 | 475 | 55.8 | 2.1 | 439 (1.84) | 709 (0.894) | 123 (1.27) | 34.9 (4.16) | 268 (0.881) | 3817 (1.02) | 39.2 |
| 214850 | 0.8.0 | 99.4 | 765 | 242; 188; 856 | 415 | 33.7 | 1.72 | 467 (1.64) | 819 (0.708) | 126 (1.35) | 31 (4.54) | 249 (0.974) | 4090 (0.907) | 39.2 |
| 214850 | New | 113.7 | 261 | 107; 88.8; 211 | 394 | 34.7 | 3.69 | 296 (2.34) | 187 (2.85) | 110 (1.12) | 24.2 (5.14) | 90.8 (2.53) | 4599 (0.8) | 35.8 |
| 214850 | New | 97.1 | 294 | 108; 95; 248 | 394 | 34.3 | 3.66 | 244 (2.94) | 176 (3.16) | 85.7 (1.65) | 16.5 (7.77) | 92.2 (2.5) | 3506 (0.992) | 35.8 |
| 214850 | New | 90.7 | 186 | 98.7; 80.6; 219 | 377 | 32 | 3.82 | 235 (2.97) | 141 (3.74) | 85.2 (1.56) | 15.9 (7.46) | 79.1 (2.61) | 3144 (1.01) | 35.8 |
