# Scatter and gather

## The problem

A search must return each pair exactly once and in order, whether it has 60 pairs in 20,000 segments or 100 million in one,
while nodes pause and compaction moves rows. The gateway can't know beforehand which kind it is.

## Options

These were weighed on paper; only the last was built.

| | Against it |
|---|---|
| A stream from each node, merged at the gateway | Nodes hold state and workers for a slow reader, and a dead node's stream must be resumed in the middle |
| A call for each segment | 20,000 calls at about 0.2 ms each is 4 s of the gateway's time |
| One call for each node, bounded in time and bytes, that hands back what it did not do | A round trip between pages; the plan is made again for each call |

The first round gives every node all its slices and a share of a 32 MiB window, which finishes a selective search. What comes
back unfinished has a known density, and is cut into pieces of about 1 MB, nearest first.

## Hedging without counting twice

A reply has one tally for all its slices, since a histogram for each of 20,000 slices would be huge. So a reply counts whole or
not at all: accepting one withdraws every other call that shares a slice with it. Cancelling the slow call at once would be
simpler, but a false alarm would then throw its work away.

A delay can't tell a paused node from a busy one, and hedging busy nodes doubles the load just when there is none to spare. So a
silent node is pinged, and only an unanswered ping starts a hedge. On 300 machines with one paused throughout, the standard
search had a median of 94 ms.

## Wrong guesses

- Handing every call back after a fixed 250 ms looked like a free way to stop abandoned searches. It collapsed under overload;
  see [scale](scale.md).
- "Least recent work first" for all searches looked fair. Equal short searches then all finish late together, so they now run
  first come, first served.
- Nodes were meant to cache plans between calls. A plan takes 0.1-0.3 ms, so they don't.

## The whole core in one process

`tests/simulation` runs seven real nodes on a disk that drops unsynced writes and a network that loses calls, ten faults a seed.
At commit `5893c44`, seeds 1001 to 3000 passed, and seeds 5001 to 5120 passed under
ThreadSanitizer with no report. Its one failure before that was its own: a dead node's handler could still reply. A seed fixes
the data and the faults but not the threads' order, so a failure may not repeat.
