# The collapse at 50 searches a second

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied. [The cure that is in use](overload-collapse.md) takes only a part.*

## The problem

On [240 machines](../measurements/tail.md#240-machines) the p99 went to 40 s. Saturated nodes were taken for lost, so 35,900 of 38,000 hedges passed the budget by, and the door let in searches that then waited 3 s.
Reading the code with 900 machines in mind showed more:

- Each gateway could save up a whole search's calls, so the first 900 searches had no budget to speak of.
- Questions, hedges and second calls went straight to their nodes. So the slowest node got a handshake from every gateway, and a first packet that was delayed looked like silence.
- An answer that took over 0.5 s counted as "no work, and not busy".
- A gateway learnt of the busiest node from its own last search, which may be a minute old. Its own node, the median one, has no queue.
- The door took a search of 2 s for a long one, and left it out. In a long queue that is every search.

Local figures are single runs on a machine at a load of 50 to 300.

## Who is lost

| Option | |
|---|---|
| Only those that the catalog has down | On paper. A paused node would cost 10 to 20 s once the budget is spent |
| A longer silence for all | On paper. Every pause would pay for the rare overload |
| Two nodes in a search after 0.4 s, or three times its median reply; any more after 4 s | Chosen. A silent rack costs a search 4 s until the catalog has it down |

In `BudgetTest`, with six of twelve nodes silent for 2 s, all six were taken for lost, and now at most two are. With this came a cap of 128 calls on the savings, 4 s for an answer,
and the way by heads for questions and small later calls. Their own gains are not known: one machine delays no first packet.

A flood on eight nodes, some of them paused or crawling, moved 2.4 calls a search without room, and 2.2 with everything below. So that bound of two is all that a small cluster gets.

## The door and the low priority

| How a gateway knows whom to ask | |
|---|---|
| Searches carry it, as they do tolls | On paper. A gateway passes news on only with its next search, which takes seconds among 900 |
| One node keeps the door for all | On paper. It would need every node's queue, and a successor |
| Gossip | On paper. Six rounds let in 15 searches too many |
| A node whose wait beats the known one by 0.25 s tells its heads, and they their branches | Chosen. Other full nodes keep quiet, which answers [the old objection](../decisions/overload.md#whose-queue) |

The wait now counts old calls that have had little work, and is stretched by the time that work has lately taken, up to 2.5 times.

**That alone hardly helped.** On twelve real machines with 107 million entries each, a call with 68 ms of work took 7 s. Past 60 ms it had a low priority, and newer searches' first 60 ms filled the core.
So work is now long only beyond 16 times the node's mean. A fixed second was rejected on paper: where searches take 1 ms, a scan would hold them up.

`experiments/gateway/slowest_node.py`, on five nodes. The mean search needs about 60 ms of one node, and the dearest a second. Each row adds to the one before.

| | Eight at once: median; p99, s | Ten times that rate: finished, of that rate | Admitted: median; p99, s | p99 from 5 s after, s |
|---|---|---|---|---|
| Before | 0.11; 12 | 82% | 0.20; 21 | 18 |
| The door | 0.09; 8.7 | 76% | 0.80; 17 | 17 |
| Long only beside the usual | 0.42; 1.5 | 73% | 2.1; 5.0 | 0.30 |
| A shape's mean over 32 whole searches, not 4 first calls; a call counts as at least what it has had | 0.46; 1.6 | 86% | 1.0; 2.4 | 0.39 |
| Another run | 0.48; 1.6 | 66% | 0.96; 4.2 | 0.48 |
| On 30 nodes, where the news goes by heads | 0.15; 1.4 | 103% | 0.35; 2.3 | 0.88 |
| There, before | 0.21; 3.5 | 194% | 0.26; 15 | 14 |

Refusals took 4 to 18 ms at the median. Rates over 100% come from few draws, and from finishing only the cheap searches. **The price is the median of a saturated node,** and 4 to 12% refusals at four fifths of its rate.
The target of 2 s is missed, probably by the dearest searches, which get a quarter of the core.

Two things went wrong on the way:

- **One user's two endless searches shut out another's scans,** for up to 24 s, since a call had to have four times the scan's work to prove long. Now a second does, and no user counts for over 0.4 s.
  No scan is refused since. The slowest takes 3.4 to 4.9 times as long as alone on a busy machine, and took 4.7 times before all this.
- **A node with under 40% of its core is not busy, so the door ignored its queue,** though the budget let few searches go round it. That is our reading of two runs whose core was shared, with medians of 11 and 15 s.
  Now a queue counts for as long as searches wait it out. A spinning process on the same core did not repeat the case: the p99 was 2.2 s without this and 3.3 s with it, at 108 and 80% of the rate.

## Earlier and later hedges

Hedging at three times the median reply lost on paper. On 240 machines that is half of all searches at 70 calls each, and the budget pays for one in six.
But the wait was paid twice: 0.1 s until a ping, and 0.1 s of silence after it. Now most of the first counts toward the second. `experiments/gateway/paused_node.py`, medians of 15:

| An empty search that meets a paused | Leaf | Head |
|---|---|---|
| Before | 0.258 s | 0.223 s |
| Questions by way of heads | 0.261 | 0.237 |
| And the wait counted once | 0.184 | 0.160 |

**Where caches are full, 0.1 s is too soon.** On 499 machines with 54 billion entries a search alone hedged one node, and made up to 190 more first calls, for nodes that it shunned.
Those are outside the budget, and a spare that reads looks slow in its turn. Now a gateway whose own cache is short waits at least half the time to read a sketch, or 0.33 s. That can't be measured on one machine.

## The gateway's walk

With 20,400 segments on 30 local nodes it is a quarter of the gateway's 13 ms, its own share as a node included. Prices and bundles in vectors, not hash maps, took dealing the slices from 14 to 9% of the samples, or about 0.6 ms.
The rest is mostly cache misses, in three passes over the timeline. Only a deal that all searches share would remove it, and it would have to follow the holders, the tolls and the live run. It was not built.

## A search during a restart

At 95 billion entries, a count that began when 44 of 499 nodes were up took 298 s, though all were up after 27. A search looked its holders up once, so its gateway went on reading the rest from afar.
It now looks again every 0.5 s while it has slices to send.

## What remains

- Calls that go round a shunned node are still outside the budget. On seven nodes 5% could not pay for one lasting slow disk.
- Where caches are full there are no tolls, so the slowest machine sets the rate at which the door shuts, while the median one idles.
- The Python client tries again after a refusal, so its users see a wait.
