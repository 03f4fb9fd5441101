# A benchmark that can't be tuned to

## The problem

0.3.0's standard search took 9 ms of CPU for 100 million entries of our own generator, and 372 ms on a second generator
written from the physics alone. The engine, the generator and the searches had grown up together: every benchmark's
cuts lay inside a skim, and the only hand-written peer knew no vetoes.

## Drawing the detector

One number draws every parameter, and also the times of the bursts and the drift of radon. At first those two came from
the events' seed. All the detectors of one benchmark then had the same bursts, of 0, 3 and 28 s, and nearly the same
radon, which a listing of thirty showed at once.

The default detector had to stay as it was, so that old figures still mean something. New processes have streams of
their own, and the old ones take their constants from the detector. Two sets of options gave the same bytes before and
after, events and truth. A drawn detector makes 7 to 11 million events a second on one core.

Bursts are one to a period, at a random place in it, and not Poisson: a second can then tell from one stream whether it
lies in a burst. Radon at 100 Hz would make the truth of three years ten billion rows, so the audit asks for it without
Bi-Po.

## The peer

An interpreter of searches would have been a straw man, and a template for every form of veto unreadable. So Python
writes each search's cuts as lambdas, and compiles them with one header. Limits are arguments, so a form compiles once;
the fifteen of a detector take about 6 s together.

CPU milliseconds for 40 million entries over the skim, best of three, on a machine with a load average of 25 to 45:

| | Standard, `juno` | Standard, `harsh` | Off-time with vetoes, `harsh` | The same, 3 modules |
|---|---|---|---|---|
| Every cut on the delayed event, then walk back; vetoes first in any long window | 13.6 | 109 | 421 | |
| Only its energy first, the rest once it has a close partner; buffers kept | 11.5 | 71 | 391 | |
| Vetoes first only where a sample says that pairs outnumber events | | 75 | 385 | 105 |
| A cursor may start afresh, so that it skips the seconds between a pair's members | | 79 | 228 | 86 |

Holding the gathered positions as float, to halve their size, made a shower's 5 billion distances slower: 2.0 s against
1.2. They are doubles.

No one way of pairing wins. Walking back over the rows is 1.5 to 3 times as fast as lists of both members for most
short windows, and loses in a crowd. The loop has both, and is timed on the faster. On `juno` it needs 0.3 ns for each
entry of the history, and on `harsh` 1.2.

It is still weak in one place: a veto that spans both members is paid for each pair, so a wide search of a shower costs it
more than it need.

## Counting the nodes' CPU time

Clock ticks are 10 ms, which is more than a quick search costs on all nodes, so the meter reads each process's CPU
clock. Seven idle nodes use 8% of a core, in bunches of 5 to 12 ms.

The first meter measured that share after the load, and subtracted it. Once it took work left over from the load for the
idle share, and ten kinds of search then cost nothing. Now nothing is subtracted, which costs a 5 ms search about
0.4 ms. After a search, only steps of 40 ms in which the nodes are clearly busy are added.

## The audit

It compared each answer with Polars on ten minutes. That holds half a reactor pair, so for the standard search only the
truth said much, and the truth knows just the three vetoes of the design study. Polars' join would also have to form
billions of candidates for an off-time search of a shower. The audit now uses the loop, on stretches that are placed on
planted pairs and a burst as well as on run edges. A test holds the loop to the brute-force reference on four detectors.

An answer on a dirty detector can have 100 million rows, and one client that took them all would time itself and not
the cluster. A user stops after 3 million, and what came is checked.

## 0.3.0

`./dev bench detectors --entries 1e8 --detectors juno harsh 4 8 18 21 --seed 1 --turns 3`, once, on ten cores of a
machine with a load average of 30 to 75. So the CPU times are high, and the latencies more so. Every answer agreed.

| Detector | Standard search, CPU ms | The loop over the skim | Over all events | Worst kind, by its loop | Traffic p99, s | Bytes an entry |
|---|---|---|---|---|---|---|
| `juno` | 11.8 | 29 | 63 | 2.0x, off-time | 1.1 | 20.3 |
| `harsh` | 450 | 119 | 158 | 9.8x, far | 4.8 | 21.4 |
| 4: captures at 0.55 MeV, 32 flags | 998 | 131 | 167 | 40x, any column | 2.0 | 25.9 |
| 8: three modules | 1,027 | 70 | 91 | 26x, low threshold | 0.27 | 8.7 |
| 18: 2.4 m, hits, radon | 1,951 | 199 | 270 | 48x, low threshold | 1.8 | 23.2 |
| 21: 461 Hz, hits, six bursts | 351 | 192 | 246 | 15x, muon followers | 2.3 | 24.3 |

Vetoes cost up to 6.8 times the search without them. A first search cost up to 55 times the loop over all events. Loads
took 1.6 to 3.7 million entries for each CPU second of the nodes. Only the target for size was met.

## The ranges of 0.5.0, moved from the manual

`juno` is kinder than a real detector. `--detector 12` draws every parameter below from the number 12, along with the
times of its bursts and the drift of its radon. Most ranges are drawn evenly in the logarithm.

| | Drawn from | `harsh` |
|---|---|---|
| Size | A radius of 0.5 to 20 m; or, in 15%, 2 to 8 modules. Under 4 m, every length shrinks with the radius | 17.7 m |
| Capture | 2.22 MeV after 200 us; in 20%, 8 MeV after 30 us; in 20%, 0.55 MeV after 50 us, with `shape` | 2.22 MeV |
| `hits` | In a third of those without `shape`: 100 to 1,200 for each MeV | None |
| Radioactivity above 0.7 MeV | 20 to 500 Hz | 150 Hz |
| Bi-Po 214 | Drifts from month to month between two rates, each 0.01 to 100 Hz | 0.1 to 10 Hz |
| Outer triggers | In 80% of those with modules and 20% of the rest: 20 to 400 Hz, with the muon flag and a NaN energy and position. Two in five share their time with another | None |
| Lone neutrons | 0.02 to 0.3 for each muon | 0.1 |
| Showering muons | 0.1% to 1% | 0.5% |
| Their neutrons | From 10 up to a limit of 100 to 600, with n as rare as 1/n². They spread 0.5 to 1.2 m around one point | Up to 400; 0.8 m |
| B-12 | 0.01 to 0.05 for each of those neutrons; up to 13.4 MeV, after a mean of 29 ms | 0.03 |
| Further flags | Up to 35, in 1 to 3 columns. Each is on 0.001% to 5% of events, and all on at most 20% | 12, on 10% |
| Hot spots | Up to 2, of 1 to 100 Hz. Half of them set a flag on nine in ten of their events | One of 20 Hz, unflagged |
| Bursts | None in 20%; otherwise 0.3 to 5 a day, of 0.1 to 30 s. A quarter are sources, and the rest showers | A 10 s shower a day |
| Low-energy background | What fills the rate up to 1 kHz, and at least 100 Hz | |

A further flag is one of three kinds. A `mark` is set on events of every sort. `noise` events have a low energy and
no position, and `no fit` events have neither.

### The default detector

| Process | Rate | Energy (MeV) | Place |
|---|---|---|---|
| Low-energy background | 935 Hz | 0.1 to 0.7, falling | Uniform |
| Radioactivity | 59 Hz | 0.7 to 2.6, falling; 9% between 1.9 and 2.5 | At a mean depth of 225 mm; 1 Hz is uniform. 7.2 Hz lie inside 17.2 m |
| Muons | 3.9 Hz | 0.2 for each mm of track; 0.5% shower, and add over 3,000 | Downward chords. 8% touch only the water pool and have energy 0; 1% of the rest have a bad track |
| Spallation neutrons | 1.8 Hz | A capture | About 0.6 m from the track |
| Reactor pairs | 83 a day | Mostly 1 to 8, then a capture | Uniform |
| Li-9 | 84 a day | As a reactor pair, a mean of 257 ms after a muon; 70% of those muons shower | About 0.7 m from the track |
| Bi-Po 214 | 0.01 Hz | Up to 3.27, then 0.85 with a half-life of 164 us | Uniform |
| Bi-Po 212 | 0.002 Hz | Up to 2.25, then 1.05 with a half-life of 0.3 us | Uniform |
| Source burst | 100 kHz | 2.22 (90%) or 4.44 | 5 m above the centre |
| Shower | 100 kHz | 0.1 to 15, falling | About 1 m from the track of a showering muon |

A capture comes after a mean of 200 us, with 2.22 MeV (99%) or 4.95 MeV. Resolution at 1 MeV is 3% and 100 mm. One
fit in 1,000 fails and gives a NaN position, and a tenth of those a NaN energy too.

## Details of 0.9.0, moved from docs/detector.md

Real detectors are less kind. `--detector harsh` is a dirty one, and `--detector 12` draws one from the number 12. Some of those add the columns
`checks` and `quality` (flags), `hits` (tubes fired), or `shape` and `rise` (pulse shapes). [The journal](drawn-detectors.md) has every range.

| | Drawn from | `harsh` |
|---|---|---|
| Size | A radius of 0.5 to 20 m, or 2 to 8 modules without positions | 17.7 m |
| Capture | 2.22, 8 or 0.55 MeV | 2.22 MeV |
| Radioactivity | 20 to 500 Hz | 150 Hz |
| Bi-Po 214, drifting | 0.01 to 100 Hz | 0.1 to 10 Hz |
| Neutrons of a showering muon | Up to 600 | Up to 400 |
| Further flags | Up to 35, on up to 20% of events | 12, on 10% |
| Hot spots | Up to 2, of 1 to 100 Hz | One of 20 Hz |
| Bursts of 100 kHz | Up to 5 a day, of up to 30 s | One a day, of 10 s |
| A radon leak | Up to 100 Hz near the top, once a day | None |
| Carbon-11; pairs of the lowest energies | 0.1 to 0.3 for each neutron; up to 1 Hz | None |
| Clock | Ticks of 1 to 25 ns. Up to 4% of events trigger twice on one | 1 ns |
| `energy` | Half of those with `hits` lack it | Present |
| Muons | Flagged, or known by `outer_hits`. Up to 400 Hz | Flagged |
| A set bit in `checks` or `quality` | Failed, or passed. `checks_applied` and `quality_applied` may say which were tried | Failed |
| A failed fit | NaN, a sentinel, the origin or a wild value | NaN |
| Centre; energy scale | Up to 260 mm and 6% off, changing every 4,000 s | Exact |

`--describe` prints a detector's parameters as JSON, in MeV, mm and ns:

| About | Keys |
|---|---|
| Its form | `columns`, `radius`, `length_scale`, `modules` (0 with positions), `capture_energy`, `capture_nanos`, `hits_per_mev` |
| Rates | `hz`, `low_energy_hz`, `radioactivity_hz`, `outer_hz`, `radon_hz`, `radon_range`, `leak_hz`, `isomer_hz`, `bursts_per_day` |
| Muons | `neutrons_per_muon`, `showering_share`, `cluster_neutrons`, `cluster_spread`, `boron_per_neutron`, `carbon_per_neutron` |
| Readout | `run_seconds`, `tick`, `echo_share`, `failed_fit`, `flags_muons`, `set_means_passed`, `drift`, and each run's `corrections` (`run`, `scale`, `x`, `y`, `z`) |
| Lists | `quality_flags` (`column`, `bit`, `share`, `kind`), `hot_spots` (`at`, `hz`, `mean_energy`, `flag`), and the `bursts` of the runs asked for (`time`, `seconds`, `kind`) |
