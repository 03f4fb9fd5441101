# Shortlists: derived data that follows the searches

## The problem

0.3.0 had six skims, fixed when a segment was written. On drawn detectors its standard search with vetoes took 4 to 15
times the CPU of a C++ loop over a skim ([drawn detectors](drawn-detectors.md)). Each cause was a cliff of the same
design: a few fixed subsets, each all or nothing, chosen for one detector.

Unless it says otherwise, a figure here is CPU nanoseconds for each entry of the history, from one thread on segments in
memory: `harsh` at 21 million entries with one 10 s shower, and detector 18 at 12 million. The machine's load average
was 35 to 85 on 32 cores, and the same run varied by up to 1.7 times. On it the loop over all events takes about 2, and the
loop over a skim 1.5. docs/performance.md has the figures from a quiet machine.

## Options

| Option | What a later search costs | Verdict |
|---|---|---|
| A sketch of 5 bytes for every row | At least a pass over the sketch: about 0.5 to read it, before any join | **Not built.** It does not fit 4 bytes an entry, and its floor is 3 times the target of 0.15. Its exact check also needs a new layout in small units. It remains the best idea for a search that is first of its kind. |
| More and finer bands, with vector tests | 9.4 (`harsh`), 16 (18) | Built, as the floor. Alone it is 6 to 10 times dearer than the loop. |
| A list of events for each role, and a join each time | Not built for members. A tenth of the rows at 28 bytes fills the cache with one search. | Built for vetoes; see below. |
| A list of the pairs of a wider search | About 1, where neutrons make 1% as many pairs as entries | Built: the list without vetoes. |
| That, less the pairs that weaker vetoes drop, with witnesses | **0.02 (`harsh`), 0.035 (18)** | Chosen. |
| Lists that an operator declares | The same, and no dear first search | **Not built.** Running a search once does the same, and 400 analysts' cuts can't be declared. It would help after a restart. |

The last but one wins because its size follows the answer's. On `harsh` a segment of 4 million rows has 50,000 close
pairs, of which 16 survive the weaker vetoes, and 2 of those are in doubt.

It is not a cache of answers: each search tests its own limits on each listed pair. But it does rest on analysts asking
the like again, as physics.md says they do. **A search that is first of its kind gains nothing, and on the default detector
it is far slower than in 0.3.0,** whose skims were made for it at load time.

## What made it simple

- **The builder is the search.** An envelope is an ordinary search, so its list is made by the same code, and from
  any wider list that exists. That is how the list with vetoes comes from the one without.
- **Widening is a guess; only the proof is trusted.** `envelope.cc` may be as crude as it likes. A list serves only
  by `implication.cc`, which is a hundred lines and is tested against every row of a table. A search that can't prove itself inside its own
  envelope makes no list.
- **Witnesses check themselves.** The first plan was to prove how far nested classes can reach. Instead each list of
  witnesses says which cut and which times it covers, and a scan that asks for more reads the bands.
- **A list names its neighbours.** Skims assumed nothing of other segments, and so needed resident edges, with their own
  limits. A list holds the borrowed rows, and is passed over when a segment in its reach changes.

## Bottlenecks, in the order met

| Seen | Cause | Change | After |
|---|---|---|---|
| The standard search from the bands: 14 and 20 | Every flag test widened its column to 64 bits, on gathered rows | A sieve of vector tests on stored values. A band's summary drops tests that all its rows pass | 10 and 16 |
| A first search read 19 and 33 bytes an entry | Each veto, and each pass of the builder, read the same pieces again | A page keeps the pieces of its vetoes | 10 and 22 |
| A count of 100 million pairs in a shower: 63 | Each pair was formed to be counted | Count the kernel's matches | 9.5 |
| Each analyst's first search made its own pairs | Their cuts differ in the flags that they shut out | The list without vetoes leaves those cuts out | A second analyst's first search: 5.5, not 17 |
| A long window in a shower: 23 when repeated, 1.2 with no lists | After each crowd came a list of a few rows, so the crowd's length never grew: 120 lists | A lull shorter than the crowd before it is no list | 1.3 |
| A first search cost 1.5 to 2 times one with no lists | **A margin of 8% on `r` takes in the wall,** where nearly all the background is | Margins are tried on a sample | 8.8 against 9.4 |
| Mixed traffic at 300 million: p99 12.6 s | Three off-time lists of 3 bytes an entry pushed each other out, and each was made again at 8 times the cost of a plain search | A large list that had to go rests for a minute, and result columns go first | 3.2 s, at a load average of 99 |

## On real machines it collapsed

Everything above held on one machine with ten cores. On twelve machines of one core and 207 million entries each, five
standard searches a second had a median of 47 to 75 s in three runs, even with every list made beforehand.
It was the design's own doing. Work at home now costs a hundredth of work anywhere else, so every rule that moved work had
become a way to multiply it. [Scale](../measurements/scale.md) has the runs, and what each change did.

| Cause | Change |
|---|---|
| The trial of margins counted pairs before the vetoes, for 5 ms. On one to three nodes of twelve it cut the margins below the analysts' 3%, and those made all their lists again. | It counts the pairs that the vetoes leave. |
| A part that a node handed back went to an idle spare, and a call with a poor share of a core was hedged. The spares made lists too, and slowed down in turn. | Parts stay at home. A node whose cores are busy is never judged poor. |
| A busy node of one core misses a ping for 40 ms, and counted as silent. | A search bears with a node for about what a move would cost, up to 0.5 s. |
| After a restart the node never caught up. By reading: every waiting search began making lists, and most were dropped after 60 ms for want of a place. | One search at a time makes a kind's lists. The others wait outside the lanes. |
| Two slow disks set off 9,500 lists where 600 were needed. By reading: a spare that makes lists from a cold disk looks slow itself. | A node whose disk delivers is busy too, and at most two nodes' work is moved. |

I had foreseen the restart, and had let like searches share a segment's list. That was not enough, since each then took
another segment.

## Lists of vetoes' events, for every search

A muon list could serve every analyst. I built it for all searches, and ran seven kinds twice on one cache, twice each way.

| | First standard search | All fourteen | Live time |
|---|---|---|---|
| `harsh`, with; without | 18.2, 19.1; 12.5, 12.8 | 71, 74; 73, 76 | 3.6; 6.2 |
| 18, with; without | 33.8, 31.0; 21.7, 22.1 | 129, 119; 124, 128 | 21; 25 |

It made the first search half as dear again, and saved nothing overall: the time goes into looking around each pair, not
into reading the muons. Only live time, which reads all of a veto's events, keeps it.
[experiments/engine/role-lists-everywhere.patch](../../experiments/engine/role-lists-everywhere.patch) has the other way.

## Wrong guesses

- I expected the bands to come within 2 times of the loop over all events. They are 4 to 10 times dearer. Reading and checking
  18 bytes an entry alone costs 2.2 here, which is the loop's whole time, and the rest of the profile is flat: no function has over 8%.
- I took a share of a value to be a harmless margin. It is for energies and windows, and not for a radius.
- I took eviction by worth to be enough. It protects the small lists, but nothing stopped large ones being made again.

## Not solved

- **First of a kind,** and so each step of a sweep that is sent one search at a time and leaves the margins.
- **Answers of over 0.3% of the entries.** A listed pair takes 80 bytes, and such lists don't fit side by side.
  Keys of 16 bits for each limit, with the exact values left on disk, would take about 12.
- A crowd's end is guessed from its length so far, so a cluster of neutrons can leave a fifth of a segment unlisted in the list
  without vetoes.
- Lists are not stored, and nothing makes them ahead of a search.
- Pieces still have 8,192 rows, so one window costs a whole piece.

## The final runs

All at `903fa04`, on a 32-core machine that ran only these, three side by side. No run is left out. Figures are CPU milliseconds.

### In turn with 0.3.0

100 million entries, seed 4071. Each cell has rounds 1, 2 and 3. In round 1 the host kept the new commit's run waiting for 150 s of CPU.

| | 0.3.0: first | Now | 0.3.0: later | Now |
|---|---|---|---|---|
| `juno`, standard | 40.7, 36.9, 49.8 | 709, 736, 750 | 15.7, 14.9, 13.9 | 16.3, 11.5, 13.4 |
| other vetoes | 13.9, 17.1, 14.2 | 364, 300, 328 | 13.9, 14.1, 14.7 | 14.7, 10.5, 11.9 |
| low threshold | 9003, 7766, 8932 | 4736, 4195, 4492 | 9905, 7308, 9011 | 13.3, 8.44, 9.05 |
| muon followers | 28.1, 25.4, 29.4 | 64.2, 54.8, 65.8 | 12.7, 11.8, 13.4 | 8.52, 7.11, 8.24 |
| the load, in seconds | 60.8, 48.4, 47.3 | 54.7, 44.5, 50.3 | | |
| `harsh`, standard | 801, 746, 950 | 2354, 2443, 2394 | 617, 551, 636 | 11.9, 13.2, 12.2 |
| other vetoes | 321, 343, 498 | 624, 546, 512 | 391, 409, 539 | 11.5, 12.3, 12.2 |
| low threshold | 505, 876, 1183 | 4098, 4721, 4444 | 466, 734, 931 | 9.22, 10.1, 10.5 |
| muon followers | 94.6, 37.6, 40.1 | 145, 144, 153 | 27.9, 30.3, 34.3 | 7.25, 6.77, 7.86 |
| the load, in seconds | 79.8, 53.5, 61.1 | 49.8, 58.3, 63.8 | | |

In turn with the baseline, the medians of the vetoed search's wait were 269, 261 and 312 ms, against 3.31, 3.26 and 3.57.
The slowest searches took 462 and 4.62 ms.

### The second generator, in the same rounds

**The gain did not carry over.** Later searches cost nearly as much as the first, and mostly more than in 0.3.0. The cause has not been
examined. Each cell has seeds 58310, 58313 and 58314. Seeds 58311, 58312 and 58315 passed the limit of 155 s on both commits. No count differed.

| | 0.3.0: later | Now | The better loop over now |
|---|---|---|---|
| reactor, the first | 707, 175, 252 | 1437, 926, 1028 | 0.26, 0.32, 0.29 |
| reactor | 657, 179, 233 | 1736, 803, 797 | 0.091, 0.024, 0.041 |
| no vetoes | 316, 170, 179 | 842, 194, 150 | 0.13, 0.094, 0.15 |
| last runs | 116, 36, 37 | 218, 113, 80 | 0.14, 0.031, 0.050 |
| off-time | 9450, 1220, 1196 | 1425, 5793, 4878 | 0.67, 0.022, 0.030 |
| long window | 2322, 34, 37 | 927, 88, 163 | 0.33, 0.37, 0.19 |
| low threshold | 4601, 4240, 4865 | 3918, 5438, 3721 | 0.18, 0.15, 0.18 |
| Bi-Po | 226, 123, 185 | 811, 103, 275 | 0.071, 0.24, 0.14 |
| muon followers | 511, 54, 73 | 507, 215, 648 | 0.051, 0.053, 0.025 |
| Li-9 | 668, 216, 234 | 1350, 695, 990 | 0.082, 0.030, 0.027 |
| singles | 516, 39, 75 | 798, 49, 700 | 0.082, 0.15, 0.011 |
| low singles | 718, 1088, 1100 | 1825, 1607, 1074 | 0.25, 0.28, 0.47 |
| pulse shape pairs | 1104, 948, 1386 | 1606, 1107, 1270 | 0.14, 0.14, 0.14 |
| flagged events | 407, 8.8, 476 | 100, 5.6, 7.5 | 0.80, 12, 12 |
| the load, ns an entry | 515, 454, 470 | 397, 484, 555 | |

One more reactor search, after all other kinds, had ratios of 0.10, 1.29 and 0.030.

### Nine detectors of 300 million entries

Each was stopped after 131 to 145 s, before its traffic ended. Nodes of a stopped run may have lingered into the next.
A cell is first / later / loop over all events / loop over the skim.

| Detector, seed | Standard | No vetoes, later | Worst kind, later | Dearest first, to the full loop | Got as far as |
|---|---|---|---|---|---|
| `harsh`, 2032146661 | 7828 / 17.5 / 792 / 638 | 458 | long window 660 / 120 / 267 / 120 | any column 6593 to 516 | off-time |
| 124503, 604270073 | 3973 / 13.8 / 482 / 353 | 201 | sweep 3258 / 1658 / 419 / 317 | any column 8863 to 671 | sweep |
| 897829, 244949666 | 12989 / 60.5 / 2372 / 1551 | 575 | off-time, no vetoes 10723 / 12299 / 2129 / 1308 | any column 7112 to 1028 | shower |
| 338852, 1223154030 | 1844 / 19.9 / 188 / 64.7 | 17.7 | sweep 1014 / 528 / 203 / 83.4 | any column 6534 to 561 | sweep |
| 877871, 1554362030 | 3760 / 15.8 / 318 / 174 | 43.6 | sweep 2132 / 2445 / 515 / 211 | a sweep's step, 9385 to 515 | sweep |
| 659731, 1489243395 | 4740 / 12.9 / 1019 / 517 | 8.99 | off-time 19734 / 13198 / 2086 / 1145 | low threshold 17245 to 1330 | off-time |
| 431834, 601976937 | 2904 / 15.8 / 378 / 286 | 112 | long window 398 / 56.6 / 313 / 65.8 | standard | off-time |
| 633242, 1518779134 | 6600 / 16.4 / 898 / 729 | 465 | | | other vetoes |
| 938663, 1811576015 | 9708 / 19.7 / 1052 / 714 | 18.4 | | | bi-po |

In a shower, later searches with vetoes took 3.98, 169 and 4.06 on 124503, 897829 and 338852. The loop over all events took 162, 49.7 and 61.8.

### Twelve detectors at `708888d`

Two side by side, with `--entries 3e8 --turns 3 --traffic 25 --give-up 20`. The margins were narrower then, which made the standard
search's outliers.

```text
CPU ms as first / later / loop over all / loop over skim. Traffic: p99 in ms of all under a million pairs (of the standard search).
D       standard              no vetoes later  off-time              sweep later/skim  worst other kind (later/better loop)        dearest first/all     traffic      B/entry
juno    2353/15.1/319/142     11.1             2284/14.1/922/294     466/125           -                                            low thr 11677/704     52.7 (19)    19.2
harsh   5994/14.9/708/643     325              20549/134/3139/1637   4270/472          off-time no vetoes 13810/5521                low thr 19453/1736    6452 (1327)  19.8
821157  12317/22.2/665/577    44               26009/193/3781/3181   1977/532          off-time no vetoes 3926/1033                 standard 12317/665    3487 (523)   20.4
602397  16142/208/898/757     226              21753/23713/3770/2766 6554/895          off-time 23713/2766                          standard 16142/898    1054 (894)   20.4
72255   2902/14.2/319/162     47.7             6970/1523/1424/525    2023/140          off-time 1523/525                            low thr 14685/1368    323 (198)    18.4
183915  5464/21.6/1146/770    302              9181/1723/2356/1438   2606/735          off-time no vetoes 3693/489                  low thr 11983/725     1284 (924)   10.2
725173  3255/251/171/91.4     38.3             17784/16.5/570/326    1484/95.3         long window 3274/80.4                        off-time 17784/570    3723 (82)    20.2
836785  5168/16.6/404/306     68.9             10947/3497/2673/1325  2175/353          far 2932/556                                 any column 12204/811  982 (54)     20.6
321372  10960/19.8/944/653    49.5             46501/27240/11158/8553 5376/546         bi-po 13094/928                              bi-po 23847/1616      stopped at 280 s  20.8
519545  2228/16.1/259/92.1    36.3             2373/20/931/269       486/115           -                                            standard 2228/259     396 (35)     19.3
969216  8588/27.7/969/564     263              18287/6802/3724/2460  5993/534          bi-po 1865/483                               any column 5707/427   1397 (572)   8.5
874448  3032/15.4/424/281     92.9             3422/19.5/1397/297    890/244           -                                            any column 7434/784   195 (28)     19.3
```
