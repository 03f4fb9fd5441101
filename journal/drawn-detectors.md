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
