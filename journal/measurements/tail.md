# The p99 of standard searches on hundreds of machines

[Spreading](../decisions/spreading.md) was designed with searches that find nothing. With a machine's true share of a billion entries of `harsh`, 83 segments of 50,000, other things set the p99.
They were found by a line that each gateway logs with `SPDLOG_LEVEL=debug`: its own time, the slowest node, and the busiest. Local figures are from a machine at a load of 70 to 150.

## Questions that only real machines answer

One machine has no round trips, no stolen time, and not a core for each of 60 nodes at 50 searches a second.

1. On 64 machines, the fewest with heads and with three bursts, each with its share of a billion entries: which node ends a slow search, and why? What do paused machines cost?
2. On 240, with a billion entries: do the targets hold? Do tolls keep the slowest machine from saturating? How fast do all load full segments at once?

## Bursts

On six local nodes an ordinary one worked 11 ms for a search. The one with a shower of a million events worked 20 ms at the median, 54 in the mean and 413 at the p99.
So at 50 a second a single segment needs two cores. `harsh` has a shower a day.

| Option | |
|---|---|
| The home hands back what is left after some milliseconds | On paper. A round trip more, and only four holders |
| Nodes learn which segments are dear | On paper. All gateways must agree, or no node is warm |
| Count a burst as more rows in the prices | On paper. Its cost varies fortyfold by search, so no one weight is right |
| Tell it from a segment's rows and length | On paper. In a full segment a shower adds only a third to the rate |
| Store the rate around an event, deal bursts apart, and cut heavy ones up | Chosen |

| The busiest node's work, ms | Median | p99 | The search's p99 |
|---|---|---|---|
| Whole; the burst's run alone, 100 draws | About 15 | 394 | |
| 16 pieces on 32 nodes, with 12 other segments each; the same draws | 3.8 | 27 | 314 |
| And a node that is no holder reads whole blocks, and keeps them | 4.2 | 39 | 116 |

The second row made a call to a holder for each unit of 64 rows, and then was hedged for idling. The third also had a quicker engine.

What it costs: each piece's node keeps the whole sketch. With caches of 64 MB, one drawn detector's dearest search went from 122 to 250 ms, and this is the suspect. That was not checked.
**At 95 billion entries it can't help much.** There are then 1.4 showers for each of 800 nodes, so they stay whole and are only dealt evenly. Their cost itself must fall.

## Tables by run

A quarter of the standard searches have one to four tables with a value for each run. With 3,240 runs that is up to 400 kB, which went to every node and was parsed there.
Remembering tables at the nodes would gain nothing, since each analyst has their own. Now a call has only the runs that its windows reach, and the rows with the table's extremes.

| CPU ms on 48 nodes, two turns | A node, without tables | With four | Its gateway, with four |
|---|---|---|---|
| Whole | 1.4; 1.3 | 5.5; 5.9 | 21; 21 |
| Cut down | 1.4; 1.2 | 1.8; 1.7 | 13; 11 |

Sweeps, live time and tables of integers or times still go whole. The Python client took 26 ms to prepare four tables whose keys are ranges. It now remembers keys, and the whole search takes it 13 ms.

## Cold connections

Heads were drawn by a hash, and connected at a gateway's first search. Now the nodes form a grid, and each pings its row and its column every 10 s.
A full mesh was rejected on paper: on 900 nodes it takes about 180 MB of each. Hedges still go straight to their nodes, and may have to connect.

| Median ms over 47 gateways, two turns | The first search | The second |
|---|---|---|
| Before | 29; 29 | 21; 18 |
| The grid | 16; 14 | 17; 14 |

## The slowest machine

On 64 machines with all of the above, the p99 was 0.30 s at 5 a second, 0.34 to 0.45 s at 20, and **11 s at 50**. The median machine was then 40% idle. One had 3%, and ended half of all searches.

| Option | |
|---|---|
| A node with a queue declines calls | On paper. Each such call becomes about 18, and under overload all decline |
| Deal homes by measured speed | On paper. A deal takes 40 ms, and the slowest machine changed within minutes |
| A price that rises for as long as calls wait | On paper. At 60% load calls wait everywhere, so all prices would end at the top |
| A toll in proportion to the time that a node is busy | Chosen |

**The first version did nothing.** A gateway made one list from a search's replies, and nodes kept the newest list. But a saturated node answers last, so its toll was never in the newest.
With two machines slow by then, the p99 was 26 and 28 s, and 29 s with two others paused. Now each toll has its own age, waiting calls add to it, and a burst's piece moves too.
Those three were not measured apart. A local node that was stopped for five sixths of the time fell from 0.77 to 0.56 of the median's rows, amid much noise.

A node asks no toll unless all that it holds fits in its cache, since [cold spares](../bugs/k19-cold-spares.md) make things worse. So machines of 4 GiB with 95 billion entries have none.

The searches of 10 to 30 s were probably the scripted users', whose ninth call in a queue made them a flood. A flood is now judged against the others' calls. No gain of that was seen:
clients that are refused and try again wait as long.

## Pauses

With two of the 64 paused at 20 a second, the p99 was 0.68 s, and many searches took 0.66 s. That is 0.1 s of patience, and twice the longest wait for a ping.
The load had taught the nodes that pings are slow, and that fell only while a judged call was under way, which a search's first calls are not. It now falls with the clock.
It may also be why the [last 240 machines](large-runs.md) were slower at 20 a second than at 50, but their logs can't tell.

## The rest on 64 machines

Before tolls, with 269 million entries. One run of 25 s each.

| | |
|---|---|
| A search that finds nothing; its p99 at 20 and 50 a second, through any gateway | 20 ms; 48 and 65 ms |
| With rows; mixed traffic: p99 under a million pairs | 0.86 s; 1.6 s |
| Beside an endless search, at 20 a second: p99 | 0.32 s, against 0.39 |
| All load 83 runs each, 21 to an upload: entries a second for the median machine | 145,000; 180,000 with a later build |

About 4,000 answers were audited, and none was wrong. It took 23 core-hours.

## 240 machines

[docs/scale.md](../../docs/scale.md) has the rows. They took 77 core-hours, 20 of them before any node ran.

- **Hosts stall.** Half the nodes answered an empty search in 9 ms, and the slowest in 35 at the median and 213 at the p99, for 1 ms of work. The three that were most often last had 26 to 34% of their time stolen.
  So cold connections, which we had suspected, were at most a part of the old tail. A hedge waits 0.1 s even where the spares are warm.
- **The gateway's walk** over 20,000 segments takes 7.5 ms of an empty search, and 11 of a standard one.
- **Tolls did not save 50 a second, and their own gain is not known:** no run of one build had them on and off. The median machine was 30% idle, and five had 5% or less.
  The node that was most often last changed as the run went on. Tolls may have swung, or have come too late: they travel in replies, which wait in the same queue.
- **The budget failed.** By the end of that row 35,900 of 38,000 hedges had been made without room, as for a lost node, and a search repeated 337 calls. All later rows added about 100.
  The rule that 0.4 s of silence means a node does no work is false for a saturated node, or gateway. One sound node was even marked down. No test shows this yet.
- **The door** goes by processor time, and by calls under 2 s old. So it let in searches that then waited 3 s.
- Appends had a p99 of 2.1 s with the leader paused, and 1.0 s with two other nodes destroyed.
- Nodes read 240 GB of index between the row with results and the large load, with caches under 0.8 GB. Which row did that is not known.

What to try next: leave at most two nodes without room in a search, unless the catalog has them down; send tolls with the answers to questions; keep a node's speed when the load ends;
hedge after about three times the median reply where spares are warm, and by way of heads; let the door go by the real wait.

Not run: faults at 50 a second on 240; cut-off and slow machines; ten times the capacity; fewer nodes for a cheap search, which [lost locally](../decisions/spreading.md) but might pass over the slow machines here.
