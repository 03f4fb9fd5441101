# 0.10.0 beside 0.9.0

**Question.** What do searches, the analysts' mix and dear neighbours cost now, on seeds that nobody has seen?

**The mix needs a quarter less CPU, and cheap searches are seldom refused. The standard search costs about what it did, and most targets are missed.** No answer was wrong, no run failed, and no search was cut off or left out.

| Figure | 0.9.0 | Now | Target | |
|---|---|---|---|---|
| The mix: cores for five searches a second | 1.02 | 0.76 | 0.4 | Missed |
| Its off-time searches: mean CPU, s | 1.65 | 1.12 | 0.5 | Missed |
| Their reads, GB | 1.6 | 0.41 | 0.4 | Missed: met on one seed of three |
| Its standard searches: mean CPU, ms | 41 | 44 | | |
| The standard search's gain on the loop: median detector; worst | 2.9; 1.0 | 2.9; 1.0 | 5; 2, on the way to 10; 3 | Missed |
| The worst kind's cost by 0.9.0's | | 1.48 | 1.2 | Missed |
| The worst kind's cost in loops | 3.7 | 3.1 | 3 | Missed |
| Disk by 0.9.0's: median; worst | | 1.06; 1.10 | 1.1 | Met, with nothing to spare |
| A load's CPU by 0.9.0's | | 1.05; 1.102 | 1.1 | Missed on one detector, by less than the noise |
| Cheap searches refused beside dear ones, at 2.5 a second | 21 of 307 | 0 of 305 | | |

A figure is the median of three runs, and the mix's is then the median of three seeds. The detectors have 48 million entries.

## Method

`823a0d09` (0.9.0) and `aa297ae3` ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The seeds were drawn just before. The loops were compiled beforehand, and there was no warm-up.
The three parts ran side by side, each on its own cores, so they shared the memory and the disk.

```sh
taskset -c 0-7 ./dev bench detectors --detectors 674091 --seed 951939917 --entries 4.8e7 --cores 5 --searches 5 --give-up 8 \
  --rows standard low-threshold bi-po singles muon-followers li-9 off-time     # three at a time, on cores 0 to 23
taskset -c 24-28 ./dev run python mix_cost.py FOLDER --runs 3 --seed 581803200  # then the other seeds, on the same folder
TMPDIR=/dev/shm taskset -c 29-31 ./dev run python -m experiments.gateway.large_shares --loads 0.5 0.5+dear
```

The size was chosen for the disk's speed, too cautiously. So a second series, again in turn, gave 100 million entries to the three detectors where the standard search had gained least. Beside them it ran two copies of `large_shares` at a fixed rate.
The host kept the cores waiting for 0.5 to 17 s in all in a run of two minutes.

- `detectors` checks each count against the loop's. `large_shares` checks it against the first count of its kind. Both builds ran the new `large_shares.py`.
- `mix_cost.py` is not in this repository. It loads three runs of 29,300 s of `harsh` on five nodes, asks 200 searches of [the mix](../../bench/harness/mix.py) as counts, one at a time, and scales the CPU and the bytes read to a machine of 193 million entries.
  It has no loop to check against. Its 600 counts were recorded instead, and were the same in all six runs of both builds.

**Not measured:** real machines, reads from a cold disk, the mix's waits, the other three detectors at 100 million entries, other outputs than counts, searches without skims, segments that 0.9.0 wrote, and commits after `aa297ae3`. No profile was taken.

## The mix

Each cell has the three runs in their order.

| Seed | Build | Cores | Off-time: mean ms | Off-time: MB | Standard: mean ms |
|---|---|---|---|---|---|
| 581803200 | 0.9.0 | 0.91; 1.02; 1.10 | 1,475; 1,646; 1,766 | 1,340; 1,340; 1,331 | 37; 44; 46 |
| 581803200 | New | 0.81; 0.76; 0.72 | 1,182; 1,118; 1,055 | 317; 324; 317 | 49; 42; 44 |
| 559848180 | 0.9.0 | 1.55; 1.34; 1.48 | 2,741; 2,294; 2,605 | 2,354; 2,346; 2,369 | 40; 44; 41 |
| 559848180 | New | 0.74; 0.92; 1.02 | 1,157; 1,447; 1,648 | 597; 618; 555 | 39; 46; 45 |
| 427667033 | 0.9.0 | 0.88; 0.90; 1.07 | 1,445; 1,441; 1,749 | 1,603; 1,605; 1,614 | 34; 37; 39 |
| 427667033 | New | 0.58; 0.69; 0.74 | 847; 1,028; 1,107 | 401; 418; 414 | 31; 39; 39 |

The dearest off-time search took 2.2 to 5.6 s, where it had taken 4.3 to 7.1.

## Drawn detectors

Pairs are for the median detector and the worst.

| Search | Gain of 0.9.0 | Now | Cost by 0.9.0's | Over 1.2 times on | At 100 million: cost by 0.9.0's on 674091; 589906; 399663 |
|---|---|---|---|---|---|
| Standard | 2.9; 1.0 | 2.9; 1.0 | 1.06; 1.13 | | 0.71; 1.09; 1.34 |
| Low threshold | 1.7; 0.31 | 1.7; 0.33 | 0.99; 1.23 | 399663 | 0.91; 0.99; 1.29 |
| Bi-Po | 0.94; 0.73 | 0.95; 0.70 | 1.05; 1.43 | 399663 | 1.25; 1.05; 1.41 |
| Singles | 0.91; 0.39 | 1.1; 0.61 | 0.93; 1.25 | 589906 | 1.22; 1.36; 1.06 |
| Muons' followers | 1.8; 0.27 | 2.1; 0.32 | 0.87; 1.32 | 589906 | 0.95; 1.17; 1.10 |
| Li-9 | 1.8; 1.5 | 1.7; 1.3 | 1.02; 1.48 | 589906 | 1.32; 1.25; 1.06 |
| Off-time | 0.62; 0.50 | 0.79; 0.58 | 0.75; 1.14 | | 1.04; 1.18; 0.92 |

- **Bi-Po on 399663 costs 1.4 times what it did,** at both sizes, and each new run was dearer than each old one. The cause is unknown.
- At 48 million entries the runs were also apart for its low thresholds, and for the standard search and Li-9 on 589906. In the other dearer cases they overlap: runs of one build differ by up to 1.9 times.
- Two kinds cost 3.1 loops: low thresholds on 10117, and muons' followers on 674091. The latter cost 3.3 at 100 million entries.
- At 100 million entries the standard search gains 3.3, 1.6 and 1.6 on those three, where 0.9.0 gains 2.2, 1.9 and 1.9. Disk is 0.99 to 1.09 times 0.9.0's, and a load's CPU 1.00 to 1.08 times.

The detectors are the seed's `--draw 6`, and not those of [the last timing](drawn-detectors-0.9.0.md).

| Detector | Shape | Captures, MeV | Radioactivity; radon, Hz | Also |
|---|---|---|---|---|
| 674091 | 6 modules | 2.2 | 44; 0.13 | Outer muons at 200 Hz, 13 s of bursts |
| 10117 | Radius 10.6 m | 2.2 | 484; 43 | Flags on 20%, 3 s of bursts |
| 589906 | 19.9 m | 8 | 37; 13 | Hot spots at 34 Hz, 5 s of bursts |
| 399663 | 1.5 m | 0.55 | 352; 14 | Hot spots at 50 Hz, flags on 14%, 12 s of bursts |
| 602164 | 16.2 m | 2.2 | 84; 9 | Hot spots at 77 Hz, 13 s of bursts |
| 791343 | 16.6 m | 2.2 | 178; 0.04 | 9 s of bursts |

### Every run at 48 million entries

In their order, in ms of CPU, with the gain in brackets. The loop and the roofline are the standard search's.

| Detector | Build | Load, s | Bytes an entry | Loop | Roofline | Standard | Low threshold | Bi-Po | Singles | Muons' followers | Li-9 | Off-time |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 674091 | 0.9.0 | 27.5 | 17.9 | 116 | 12.3 | 42.6 (2.73) | 196 (0.817) | 69 (0.861) | 15.8 (0.613) | 79 (0.325) | 25.8 (1.55) | 239 (0.591) |
| 674091 | 0.9.0 | 27.8 | 17.9 | 127 | 13.8 | 51.6 (2.46) | 217 (0.717) | 61.8 (0.94) | 19.9 (0.492) | 90.4 (0.272) | 21 (1.86) | 237 (0.62) |
| 674091 | 0.9.0 | 27.4 | 17.9 | 127 | 13.1 | 45.1 (2.82) | 202 (0.769) | 70.5 (0.896) | 19.3 (0.508) | 89.5 (0.229) | 29.9 (1.38) | 260 (0.542) |
| 674091 | New | 27.9 | 17.8 | 109 | 12 | 48.3 (2.26) | 197 (0.813) | 61.3 (0.958) | 15.2 (0.672) | 71.8 (0.319) | 25.2 (1.55) | 217 (0.662) |
| 674091 | New | 30.5 | 17.8 | 132 | 12.8 | 51.1 (2.59) | 204 (0.794) | 64.5 (1.01) | 18.7 (0.609) | 73 (0.363) | 25.6 (1.69) | 269 (0.577) |
| 674091 | New | 27.5 | 17.8 | 125 | 13.3 | 54 (2.32) | 236 (0.647) | 76.5 (0.855) | 18.7 (0.523) | 88.2 (0.278) | 23.5 (1.86) | 256 (0.578) |
| 10117 | 0.9.0 | 45.6 | 40.2 | 200 | 18.2 | 71.1 (2.82) | 761 (0.264) | 404 (0.865) | 21.6 (1.09) | 26.6 (4.17) | 26.1 (5.07) | 2560 (2.05) |
| 10117 | 0.9.0 | 45.2 | 40.2 | 218 | 15.3 | 61.9 (3.52) | 711 (0.319) | 341 (1.17) | 16.5 (1.53) | 16.4 (7.53) | 20.1 (6.67) | 2444 (2.2) |
| 10117 | 0.9.0 | 44.3 | 40.2 | 200 | 20.4 | 63.5 (3.15) | 761 (0.308) | 357 (1.14) | 17.2 (1.44) | 16.7 (7.03) | 22.6 (6.83) | 2373 (2.46) |
| 10117 | New | 42.4 | 44.2 | 204 | 19.1 | 58.2 (3.51) | 663 (0.325) | 392 (0.821) | 16.3 (1.33) | 16 (5.61) | 23.2 (4.86) | 1429 (3.39) |
| 10117 | New | 49.8 | 44.2 | 222 | 18.4 | 48.4 (4.59) | 629 (0.376) | 374 (1.08) | 18.6 (1.46) | 19.1 (5.8) | 25.7 (5.66) | 1740 (3.59) |
| 10117 | New | 51.6 | 44.2 | 210 | 17.6 | 76.4 (2.75) | 833 (0.262) | 396 (0.934) | 26.5 (0.869) | 22.2 (5.33) | 31 (4.33) | 1926 (2.84) |
| 589906 | 0.9.0 | 48.2 | 36.5 | 36 | 22 | 22.7 (1.58) | 66.7 (3.88) | 93.5 (0.924) | 68.1 (1.78) | 13.5 (1.89) | 13.1 (1.77) | 501 (0.975) |
| 589906 | 0.9.0 | 50.3 | 36.5 | 38.3 | 23 | 23.3 (1.64) | 79 (3.3) | 96.8 (1.08) | 68.4 (2.09) | 15 (1.74) | 13.7 (1.82) | 496 (1.11) |
| 589906 | 0.9.0 | 50 | 36.5 | 37.1 | 29.7 | 19 (1.95) | 73.9 (3.32) | 88.9 (0.899) | 84.3 (1.39) | 19.2 (1.13) | 17.7 (1.18) | 549 (0.889) |
| 589906 | New | 48 | 39.6 | 36.1 | 22.7 | 23.4 (1.54) | 69.9 (3.27) | 87.8 (0.811) | 80.2 (1.28) | 19.8 (1.08) | 22.8 (0.9) | 571 (0.737) |
| 589906 | New | 53.2 | 39.6 | 37.2 | 23.5 | 25.6 (1.46) | 73.7 (3.62) | 97.2 (0.898) | 85.8 (1.5) | 16.8 (1.75) | 20.3 (1.31) | 504 (1.16) |
| 589906 | New | 51.1 | 39.6 | 38.5 | 27.2 | 29.2 (1.32) | 80 (3.17) | 128 (0.671) | 92.6 (1.5) | 23.5 (1.16) | 19 (1.3) | 662 (0.84) |
| 399663 | 0.9.0 | 64.1 | 56.2 | 96 | 22.1 | 96.2 (0.998) | 208 (1.29) | 256 (0.734) | 44.6 (1.03) | 33.8 (1.71) | 82.3 (1.76) | 1549 (0.498) |
| 399663 | 0.9.0 | 57.9 | 56.3 | 92.2 | 20.6 | 89 (1.04) | 205 (1.26) | 230 (0.708) | 54.2 (0.726) | 29.1 (1.75) | 74.6 (1.8) | 1466 (0.501) |
| 399663 | 0.9.0 | 60.7 | 56.2 | 115 | 23.3 | 108 (1.07) | 215 (1.36) | 228 (1.06) | 52.9 (1.16) | 29.4 (2.46) | 75.6 (2.12) | 1500 (0.537) |
| 399663 | New | 62.9 | 60.3 | 96.6 | 20.8 | 95.2 (1.01) | 223 (1.2) | 320 (0.51) | 37.5 (1.09) | 25 (2.22) | 66.5 (2.04) | 1160 (0.649) |
| 399663 | New | 65.3 | 60.3 | 121 | 22.1 | 120 (1.01) | 262 (1.16) | 379 (0.698) | 51.1 (1.22) | 29.2 (2.94) | 87.1 (1.79) | 1282 (0.682) |
| 399663 | New | 69.9 | 60.3 | 103 | 25.9 | 105 (0.985) | 256 (1.15) | 329 (0.712) | 46.8 (1.23) | 24.5 (2.82) | 63.7 (2.67) | 941 (0.929) |
| 602164 | 0.9.0 | 44.5 | 38.6 | 143 | 20.5 | 36.2 (3.95) | 161 (1.87) | 153 (0.919) | 64.9 (0.817) | 11.2 (4.27) | 35.2 (1.86) | 810 (0.648) |
| 602164 | 0.9.0 | 44.3 | 38.6 | 151 | 17.4 | 27.6 (5.47) | 126 (2.5) | 122 (1.11) | 56.1 (0.791) | 8.67 (5.06) | 31.3 (2.25) | 959 (0.641) |
| 602164 | 0.9.0 | 43.7 | 38.6 | 145 | 19 | 24.3 (5.95) | 139 (2.14) | 124 (0.961) | 66.9 (0.624) | 9.61 (3.85) | 39.9 (1.59) | 1043 (0.556) |
| 602164 | New | 46.2 | 40.6 | 128 | 16.5 | 28.4 (4.52) | 125 (2.23) | 102 (1.09) | 39.8 (0.966) | 8.61 (3.96) | 34.3 (1.59) | 706 (0.696) |
| 602164 | New | 48.6 | 40.6 | 147 | 17.5 | 31.6 (4.67) | 143 (2.16) | 153 (0.85) | 56.2 (0.779) | 10.5 (3.85) | 39.3 (1.63) | 701 (0.748) |
| 602164 | New | 52 | 40.6 | 160 | 18.6 | 27.6 (5.82) | 115 (2.75) | 132 (1.18) | 46.1 (1.22) | 6.82 (6.08) | 37.5 (1.69) | 559 (0.992) |
| 791343 | 0.9.0 | 44.4 | 36.2 | 133 | 13.4 | 23.8 (5.56) | 56.2 (4.15) | 47.3 (1.83) | 37.5 (0.453) | 19.5 (1.27) | 22.5 (1.84) | 684 (0.542) |
| 791343 | 0.9.0 | 43.7 | 36.2 | 141 | 16.4 | 33.8 (4.17) | 76.7 (3.15) | 66.6 (1.37) | 49.7 (0.38) | 29.5 (0.924) | 30.5 (1.32) | 867 (0.432) |
| 791343 | 0.9.0 | 47.6 | 36.2 | 152 | 17.3 | 35.8 (4.26) | 78.3 (3.25) | 66.3 (1.37) | 48.3 (0.387) | 27.7 (0.985) | 29.2 (1.45) | 804 (0.498) |
| 791343 | New | 45.3 | 36.5 | 141 | 18.1 | 31 (4.53) | 69.7 (3.33) | 47 (1.93) | 29.8 (0.663) | 20.7 (1.26) | 27.3 (1.4) | 444 (0.824) |
| 791343 | New | 45.6 | 36.5 | 166 | 14.7 | 33.5 (4.96) | 76.4 (3.58) | 65.1 (1.44) | 28.5 (0.685) | 21.3 (1.34) | 32.9 (1.55) | 468 (0.87) |
| 791343 | New | 40.8 | 36.5 | 160 | 20 | 37.3 (4.28) | 75 (3.38) | 55.6 (1.75) | 33.2 (0.648) | 22.6 (1.36) | 25.4 (1.81) | 501 (0.86) |

### Every run at 100 million entries

| Detector | Build | Load, s | Bytes an entry | Loop | Roofline | Standard | Low threshold | Bi-Po | Singles | Muons' followers | Li-9 | Off-time |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 674091 | 0.9.0 | 73.9 | 17.9 | 428 | 31.6 | 175 (2.45) | 542 (0.677) | 167 (1.48) | 31.7 (1.12) | 150 (0.402) | 72.2 (1.68) | 485 (0.707) |
| 674091 | 0.9.0 | 55.2 | 17.9 | 371 | 32.3 | 173 (2.14) | 461 (0.753) | 164 (1.18) | 31.6 (0.888) | 192 (0.26) | 70.5 (1.5) | 508 (0.599) |
| 674091 | 0.9.0 | 48.3 | 17.9 | 353 | 27.9 | 162 (2.19) | 545 (0.526) | 244 (0.575) | 55.9 (0.427) | 247 (0.163) | 132 (0.638) | 739 (0.366) |
| 674091 | New | 55.2 | 17.8 | 399 | 28.4 | 141 (2.84) | 494 (0.771) | 209 (1.01) | 38.8 (0.775) | 188 (0.3) | 104 (1.12) | 559 (0.569) |
| 674091 | New | 56.4 | 17.8 | 396 | 35.2 | 116 (3.41) | 363 (0.889) | 131 (1.31) | 24.4 (1.28) | 121 (0.484) | 76.3 (1.62) | 380 (0.934) |
| 674091 | New | 52 | 17.8 | 404 | 45.2 | 123 (3.28) | 492 (0.709) | 208 (0.878) | 41.5 (0.729) | 183 (0.293) | 95.3 (1.24) | 526 (0.679) |
| 589906 | 0.9.0 | 140.4 | 36.5 | 93.4 | 55.5 | 49 (1.91) | 208 (2.84) | 221 (0.976) | 122 (2.59) | 25.4 (2.32) | 22.1 (2.53) | 1009 (1.3) |
| 589906 | 0.9.0 | 101.2 | 36.5 | 95.4 | 45.4 | 39.2 (2.43) | 169 (3.5) | 167 (1.13) | 112 (2.2) | 21.7 (2.32) | 22.1 (2.01) | 939 (1.21) |
| 589906 | 0.9.0 | 96.9 | 36.5 | 83.6 | 39 | 55.6 (1.5) | 231 (2.34) | 229 (0.679) | 134 (1.7) | 22.1 (2.1) | 20.5 (2.33) | 1119 (0.882) |
| 589906 | New | 101.1 | 39.6 | 92.5 | 39.3 | 53.4 (1.73) | 180 (3.25) | 228 (0.805) | 167 (1.55) | 25.8 (2.43) | 27.7 (2.31) | 1194 (1.05) |
| 589906 | New | 119.6 | 39.6 | 87.7 | 43.6 | 53.5 (1.64) | 206 (3.01) | 232 (0.855) | 113 (2.59) | 19.3 (2.69) | 19 (2.47) | 907 (1.28) |
| 589906 | New | 104.7 | 39.6 | 82.9 | 65.7 | 73.6 (1.13) | 240 (2.44) | 254 (0.746) | 166 (1.82) | 34 (1.62) | 33.5 (1.54) | 1430 (0.859) |
| 399663 | 0.9.0 | 150.3 | 56.4 | 283 | 52.1 | 130 (2.18) | 312 (1.96) | 558 (0.878) | 51.6 (2.17) | 44.4 (3.64) | 131 (2.46) | 2248 (0.833) |
| 399663 | 0.9.0 | 117.8 | 56.4 | 250 | 54.9 | 134 (1.87) | 360 (1.6) | 606 (0.738) | 67.2 (1.55) | 45.9 (3.75) | 152 (2.49) | 2786 (0.733) |
| 399663 | 0.9.0 | 121 | 56.4 | 224 | 63.9 | 145 (1.54) | 363 (1.54) | 597 (0.728) | 69.4 (1.65) | 48.4 (2.99) | 139 (2.41) | 2570 (0.703) |
| 399663 | New | 128 | 60.4 | 295 | 55.7 | 183 (1.62) | 479 (1.2) | 907 (0.612) | 76.1 (1.5) | 55 (2.99) | 147 (2.58) | 2664 (0.701) |
| 399663 | New | 130.5 | 60.4 | 340 | 93.1 | 133 (2.55) | 323 (1.78) | 612 (0.728) | 59 (1.87) | 39.4 (3.51) | 104 (3.41) | 1849 (1.05) |
| 399663 | New | 135.2 | 60.4 | 279 | 55.8 | 179 (1.55) | 463 (1.32) | 843 (0.68) | 71.3 (1.59) | 50.3 (3.11) | 155 (2.45) | 2353 (0.725) |

## Cheap searches beside dear ones

`large_shares` takes its rate from the CPU of one search, so the builds were offered different loads: 2.4 to 3.1 cheap searches a second for 0.9.0, and 2.9 to 4.6 for the new one, with a tenth as many dear ones.
The second series had `rate = 2.5` in the script for both. No cheap search was refused without dear ones. A p99 is of 36 to 92 answers, and so nearly the worst.

| Rate | Build | Cheap ones refused | Their p99 alone, s | Beside dear ones | Dear ones ended in about 45 s | Probations: alone; beside |
|---|---|---|---|---|---|---|
| Its own | 0.9.0 | 4 of 40; 5 of 47; 9 of 56 | 0.65; 0.47; 0.59 | 0.85; 1.78; 2.43 | 4 of 15 | 0; 6 |
| Its own | New | 0 of 92; 0 of 65; **6 of 98** | 0.82; 0.75; 2.38 | 1.97; 0.85; 3.37 | 3 of 32 | 0; 2 |
| 2.5 | 0.9.0 | 2, 6, 0, 2, 2 and 9, of 307 in all | 0.76; 1.12; 0.55; 0.58; 0.79; 0.60 | 0.61; 1.24; 0.58; 1.36; 0.93; 3.16 | 10 of 26 | 0; 4 |
| 2.5 | New | 0 of 305 | 0.63; 0.82; 0.40; 0.54; 0.92; 1.16 | 0.63; 1.78; 0.39; 0.67; 0.70; 0.95 | 16 of 33 | 2; 2 |

A dear search alone took 10 to 15 s. Sound nodes are still put on probation.

## What stands in the way

- **The mix.** Bands cut the off-time searches' reads by three quarters, but their CPU by only a third. [Their profile is flat](../decisions/bookmarks.md), and a veto now seeks each window in every band.
- **The standard search** uses skims of pairs, which bands did not change. On the worst detectors those overflow the cache. The fixed cost, about 6 ms for five nodes, was not cut.
- **Bands are not shown to be best overall.** They gain on the mix, which is what failed at full size, and lose up to 1.5 times on 5 of 42 cases.
