# Overload

## The problem

With 256 distinct searches at once on five nodes, 0.4.0 finished none in a minute, though its cores were full. Eight at once gave 5.5 a second.

All figures here are from `python -m experiments.gateway.overload`: five nodes on five cores, 30 million entries, 64 users, and arrivals
that don't wait. Each is one run on a machine that others kept at a load of 60 to 120, so rates vary by a third from run to run.

## Causes

| Cause | How it showed | Cure |
|---|---|---|
| Long searches shared a node evenly, so a hundred of them all finished late together | Full cores, no hedges, and every search advancing | Seven turns in eight go to the six users whose searches are oldest |
| A gateway took its own node's queue for the cluster's | About 210 searches under way against a limit of 100, and 5.3 s for each | It asks the busiest node |
| A call that had no turn for 2 s was handed back, and went to the end of the queue | By reading | It keeps its place. The search's age travels with each call |
| A gateway asked a busy node about a waiting call at every review, each 2 to 50 ms | By reading | It asks as the call's age doubles |
| The client tried again every 0.3 s, and avoided each gateway that refused, so it connected to them all | By reading | The refusal says `overloaded`. The client waits as long again as it has waited |

The first guess was shortlists, whose making costs several scans. It was wrong: with `skims = false` none finished either.

## Whose queue

Searches that visit every node queue only on the slowest. A node that is 5% faster has next to no queue, so its gateway saw no
overload and went on admitting up to its own limit. With 471 gateways that bounds nothing.

| Option | |
|---|---|
| The gateway's own node, and its own searches | Built first. Bounded only by the number of gateways. Kept, since these show a burst soonest |
| Replies carry the queue's length, and the gateway remembers it | On paper. A gateway has one search in some seconds, so the number is stale, and each may always add one |
| The full node refuses the call | On paper. The other nodes have begun by then |
| The full node tells all others | On paper. When all are full that is 220,000 messages for each announcement |
| Replies name the busiest node, and the gateway asks it before each search | Chosen. One round trip, and only while that node has 12 calls or more |

A gateway learns of a queue only from a search of its own, so at the onset each lets one in.

## Who goes first among long searches

Strictly oldest first would let one search of ten minutes stop all others. Even shares waste nothing in the long run, but deliver nothing
until nearly all is done. So the oldest few share most turns, and with six users or fewer nothing has changed. The open turn keeps the rest
from being taken for lost.

## Results

| Ten times the rate of eight at once | Eight at once, a second | Under overload | Median of those that finish | Most threads on a node |
|---|---|---|---|---|
| 0.4.0, heavy searches | 1.7 | 0 | | 194 |
| Oldest first, own queue; light searches | 67 | 40 | 5.3 s | 302 |
| And the busiest node's queue; light searches, two runs | 76, 57 | 54, 53 | 1.2 s | 137 |
| The same with sketches, for a minute, at a load of 200 | 163 | 209 | 0.5 s | 554 |

With 64 users who each put four heavy searches at once, through the Python client, 5.4 finished a second against 3.5 with eight at once.

In the last row eight at once did not fill the cores, so 163 is less than the best rate. A search that finished cost 20 CPU ms against 14, with seven refusals
beside it, which suggests 70% of the best rate. Five seconds after the flood the p99 was 43 ms, as before it.

## What remains

- A refusal costs about 1 ms, most of it gRPC's, at the priority of all other calls. At 1,400 a second the live run's median append went from 52 to 166 ms.
- The Python client tries again until its timeout. So its users see a wait and not a refusal, and they keep the cluster full for that long after a flood.
