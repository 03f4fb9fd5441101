# The standard search on whole nodes: wrong guesses, and pairs after a muon

**Problem.** At 100 million entries a standard search [gained 2.0 on the better loop](../measurements/drawn-detectors-timed.md), and 0.57 on the worst detector. The targets are 10 and 3. **Both are still missed:** five new detectors give 3.2 to 3.6, and 1.2 to 1.6.

## Where the time went

Seven nodes, detector 370371, a later asking, by `perf` with call graphs. The machine was at a load of 40 to 190 throughout.

| Of 30 ms | ms |
|---|---|
| The engine, for 270,000 rows. Alone in [the rig](../../experiments/standard/README.md) it takes 8 | 17 |
| Planning, on seven nodes | 3.6 |
| Calls, TLS, gRPC and the kernel's hand-overs | About 7.5 |
| A scrub, which the restart had begun | 1.7 |

Idle nodes add 1 to 2 ms. A first asking costs 1.2 to 1.5 times a later one, much of it in page faults. No function has a tenth.
So the suspects that don't grow with the data come to 11 to 13 ms, and a detector whose loop takes 50 ms can't gain over 4.

| Tried on whole nodes | Outcome |
|---|---|
| Huge pages for all of the heap | Nothing beyond the spread, in five pairs of runs |
| Prefetching in gathers | 41.4 ms against 40.6 |
| A second runner only after 8 ms, in place of 1 | 37.1 ms against 40.6, and a longer wait. Not taken |
| Sending the compiled plan | Not built. It would spare at most 3 ms |

A survey in the rig then showed a larger loss: **six of fourteen detectors cost 2 to 7 ns an entry,** where the others cost 0.1 to 0.5.

## Wrong guesses by the writer

| Detector | Guess | Now |
|---|---|---|
| 408190, 43535 | The largest events are muons. They were failed fits, or all saturated, so no captures were found | Rows far outside the detector are left out of such guesses. If the largest show no capture, all large events are tried |
| 837941 | The pulse's shape is the main size | One that spans a factor of ten comes first. A size is also eventful if its large events come *before* others |
| 238524 | Events of over 460 hits are huge. That limit had the share of the energy's, which was of failed fits | Wild rows in any one size rule out an upper limit. 35 falls of 48 became none |
| 14111, 156211 | A skim without the events around its pairs is nearly useless, and a search has under 0.005 chance pairs a row | A volume leaves so few pairs that looking elsewhere is cheap. The limit is 0.03, since it is taken at a skim's loosest corner |

The last row came with narrower guesses at both thresholds, and a cost's power of 0.7 in place of its root. **These were tuned,** in about 40 trials on 16 detectors, against a model of cost from rows and bytes.
Single weights moved the mean by 5%, which is the choice's own noise; the split of the cost of looks did most. Narrower prompts made Li-9 on 73061 1.6 times dearer, so a tenth of the searches now have high ones.
Asking twice the gain of each skim saved half a byte an entry, and doubled Bi-Po's falls.

One skim for several rules was not built. By the skims' lengths it would win about 1.4 times the room, and each search would test more rows.

## Shadows

In a clean detector a third of the engine's time went on thinning the neutrons after a muon, and more on reading them. Dropping them while searching [had gained nothing](standard-search.md): there are as many muons as rows in the skim.

So up to three short skims of pairs come twice more: without the pairs whose prompt follows a muon closely, and without those whose delayed event does. A muon is a box that holds 98% of the largest events.
A search takes one if a veto or class provably passes throughout that box, and lasts as long as the shadow. Cut flows and shared sweeps don't.

| ms for 48 searches of one segment, with the proof off and on in one process | Off | On |
|---|---|---|
| With the events around each pair: 370371; `harsh`; 765139 | 13.1; 20.0; 58.8 | 7.5; 15.5; 51.7 |
| **Without them** | 13.0; 27.9; 56.7 | 6.9; 18.2; 35.9 |
| 362119; 43535; 429479 | 22.7; 21.1; 15.4 | 13.2; 12.2; 10.0 |
| `modules`; 341978, which has modules too | 6.0; 101 | 6.1; 101 |

With its surroundings, one late neutron brings its whole shower back. A veto with a `where`, as by module, proves nothing.

`Shadows.ChangeNoAnswerAndSpareMostRows` caught 14 of 15 planted mistakes. The last leaves out a test of a class's own cut that another test implies. Its first forms missed those on cut flows and sweeps.

## Falls, on 14 detectors drawn after the tuning

One segment each, in the rig, with 5 bytes of cache an entry. The builds ran in turn three times. "Before" already has [the pairs of any size](common-pairs.md), and "after" has other changes of that day too. Two mends came from these detectors, of Bi-Po's skim and the followers'.

| | Before | After |
|---|---|---|
| Standard searches with no skim of pairs, of 672 | 23 | 1 |
| Bi-Po, of 112 | 58 | 17 |
| Standard, geometric mean in ns an entry | 0.48, 0.46, 0.46 | 0.27, 0.23, 0.23 |
| Bi-Po | 2.3, 2.3, 2.1 | 1.2, 1.05, 1.03 |
| Encoding, in ns an entry | 254, 198, 202 | 236, 202, 206 |
| Bytes an entry | 39.4 | 40.4. It was 39.6 before long skims of any size got room of their own |

On 20 more, drawn after the last change, standard searches fell 0 times of 960 in place of 66, and Bi-Po 14 of 160 in place of 42.
The standard search cost 0.22 to 0.23 ns an entry in place of 0.44 to 0.50, and encoding 190 to 212 ns in place of 184 to 220. The disk took 41.3 bytes in place of 39.6.

## Whole nodes

`bench detectors --cores 5 --searches 5 --baseline`, with `0ba60af3` as the baseline, so the day's other changes count too. Each search was asked once and checked. Mean ms of the nodes' CPU, and the gain on the better loop.
The first five are `--draw 5 --seed 1475770986 --entries 8e7`, at `5c028360` and then `b54e2b81`. The others are of seed 990813865, on 100 million entries, in one run. They were tuned on.

| Detector | Before | After | Gain | Load, CPU s | Bytes an entry |
|---|---|---|---|---|---|
| 662047 | 53, 69 | 23, 24 | 4.7, 5.1 | 54, 56 to 50, 52 | 25.9 to 27.2 |
| 336896 | 64, 78 | 47, 50 | 4.0, 4.8 | 65, 69 to 61, 61 | 32.6 to 32.9 |
| 712273 | 49, 48 | 37, 37 | 1.2, 1.6 | 79, 77 to 87, 90 | 43.5 to 44.8, then 48.2 |
| 29399 | 57, 52 | 42, 40 | 2.7, 3.6 | 87, 86 to 79, 90 | 48.6 to 49.9 |
| 722391 | 430, 341 | 64, 60 | 3.2, 3.3 | 90, 85 to 79, 83 | 50.8 to 48.9 |
| 370371 | 41 | 30 | 1.5 | 80 to 84 | 33.3 to 35.0 |
| 14111, with 39 s of bursts | 367 | 264 | 2.8 | 98 to 100 | 42.2 to 42.0 |
| 73061 | 624 | 489 | **0.77** | 48 to 45 | 18.7 to 21.4 |

Bi-Po went from 1,852 to 839 ms on 14111, and from 1,178 to 842 on 73061. On 662047 it went from 388 to 419.

## What is left

| Gap | Idea |
|---|---|
| 73061 still costs 1.5 times what it did in 0.8.0. Its skim has 9% of the rows, and a class looks for muons in all rows | Let a class that only members use look around the pairs |
| Radon's pairs fill the skim for captures at 0.55 MeV: 2 ns an entry on 726073 | A limit on the shape |
| Bi-Po finds no skim on some small, dirty detectors | Leave out pairs near the wall |
| Planning takes 0.5 ms a node, and the choice of layers 0.04 ms a segment | |
