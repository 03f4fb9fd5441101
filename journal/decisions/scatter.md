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

## Stragglers

[Another rule](../bugs/stalls.md#judging-a-call) has since replaced this one.

Pings find a paused node, but not one that is merely slow, and among hundreds there always is one. Gateways had learnt
weights for slow nodes, with no proven gain. Those moved slices for later searches, and did nothing for the one under way.

A search carries its own yardstick: the other nodes. Once three quarters of its calls are answered, one that has taken twice
the median and 5 ms is hedged, for up to an eighth of the search's rows. Load that slows all nodes sets nothing off.

Forty machines, 7.7 billion entries, 40 standard searches a second, every answer held against the truth. The gateways
changed policy every 5 s (`experiments/gateway/search-hedging.patch`), so each figure pools two or three turns and 300 to
540 searches. Median and p99 in milliseconds, then hedged calls for each search of 40 calls.

| | Healthy | One machine shared with four busy loops | One paused for 1 s in every 2.5 s |
|---|---|---|---|
| None | 20, 46; 0 | 29, 311; 0 | 21, 969; 0 |
| After a fixed 30 ms | 20, 48; 0.07 | 32, 65; 0.34 | 42, 60; 0.59 |
| Unanswered pings only | 20, 163; 0 | 37, 302; 0 | 21, 681; 0.29 |
| Pings and stragglers (chosen) | 20, 45; 0.18 | 25, 42; 0.65 | 26, 40; 0.71 |

- A hedged call repeats a fortieth of the search, so the chosen policy reads 0.5% more when healthy, and 1.8% in trouble.
- The fixed delay does nearly as well because it was picked for this search on this cluster. It would hedge every call
  of an off-time search.
- The 681 ms is unfair to pings: it is [a fault](transport.md#a-mistake), since fixed, and that row was not run again.
- The healthy run had two stalls of about 0.3 s, one under pings and one under the chosen policy (its worst search took
  344 ms). Their cause was not found. A later watch for stopped processors and TCP timeouts saw neither, and no stall.

The weights were removed.

### A stall of 15 s

With two of seven nodes paused, two searches in 584 took 15 s, which is a call's time limit. A slice's third holder had been
hedged because it was slow, and hedging marked it as tried for good. When its call was then withdrawn, because another of
its slices had been answered elsewhere, only the two paused holders were left to ask. The pause seemed too short to explain it,
but the benchmark keeps nodes paused until the last answer. Now only a failure marks a holder, and a withdrawn call's slices
are queued again. In three rounds of `faults` the slowest standard search then took 0.71 s.

## Planning

A search built three ordered maps over its 22,700 slices, and looked each volume up in the catalog by a formatted key. Now
the ledger is one list in result order, the parts that were never sent are simply its tail, and the holders of volumes are
remembered until they change. In a profile at 20,500 segments the holders still cost about 1.3 ms a search, and the
ledger's own functions about 3 ms.

A table of first choices, so that each segment is always searched by the same holder, was considered and dropped: every
holder keeps the skims resident, so it would help only scans. [That changed](homes.md) with shortlists.

## Wrong guesses

- Handing every call back after a fixed 250 ms looked like a free way to stop abandoned searches. It collapsed under overload;
  see [scale](../measurements/scale.md).
- "Least recent work first" for all searches looked fair. Equal short searches then all finish late together, so they now run
  first come, first served.
- Nodes were meant to cache plans between calls. A plan takes 0.1-0.3 ms, so they don't.

## The whole core in one process

`tests/simulation` runs seven real nodes on a disk that drops unsynced writes and a network that loses calls, ten faults a seed.
At commit `5893c44`, seeds 1001 to 3000 passed, and seeds 5001 to 5120 passed under
ThreadSanitizer with no report. Its one failure before that was its own: a dead node's handler could still reply. A seed fixes
the data and the faults but not the threads' order, so a failure may not repeat.

## Details of 0.5.0, moved from the manual

A slow reader holds a bounded window of rows in its gateway, and no worker. A search whose client or gateway has gone is
abandoned on every node. A node keeps one TLS connection to each other node, on which messages take turns, so a ping does
not wait for a write.

| Size | |
|---|---|
| A unit of work; a call | 3 ms; 500 ms |
| A piece of a dense slice | 1 MB of results |
| A search's window | 32 MiB, or its share of 128 MiB. It may hold three |
| A result that comes in parts | Over 64 MB. One gateway for each 10 MB/s that the client takes in, up to eight |

### Sharing a node

A node runs searches in three lanes.

| Lane | Whose work | Who goes next |
|---|---|---|
| Short | Any search, at first | The oldest search. A user's place slips back with the work that they have just had |
| Long, at a low priority | A search that has had 60 ms of the node, or a whole call. All of a user who keeps the node busy | The user who has had the least lately. Seven turns in eight are kept for the six users with the oldest searches |
| Flood, on half the cores | A user with over eight calls on the node, while others search | The same. It slows down while short searches need more than the other half |

With a window of an hour, one batch of events may take minutes. Such work takes turns in the long lane, and holds its memory
meanwhile. So it needs a place in the node's budget, for which it waits up to 10 s.

Under overload a gateway refuses new searches at once, retryably, and the rest go on finishing at the usual rate. It goes by
the busiest node that it knows of. A search that resumes is always let in.

| Calls in hand on that node | A new search is refused |
|---|---|
| A quarter of the limit, from one user | If it is that user's. No more than this counts against the others |
| The limit: 48, plus 2 for each core | If its user has any there |
| Twice the limit | Always |

### Cold nodes

A node reads the sketches of its own segments ahead of searches, one at a time: at its start, and whenever
new ones come. Until it has read one after a start, it hands that slice back, and a spare does it. If all holders have just
started, the home does it. While its cache is under a quarter full, a node also reads the sketches for which it is a spare.
Otherwise a spare reads one when it first gets its slice.

### Slow and lost machines

Each node keeps one model of its peers' health, which reads, writes, searches and the status share. A search sends a node's
slices to their spares as well if the node is silent or slow, and the first answer counts. Later searches avoid that node for a while.

| A node is | When |
|---|---|
| Silent | It has answered neither its calls nor a ping for 100 ms. A busy node answers pings |
| Slow | After 100 ms, a call has had under a quarter of the share of a core that other nodes give, and the node is not busy |
| Busy | 40% of its cores are at work, or for 40% of the time its disk reads at a sound pace: 15 ms a read, plus 40 MB/s |

A gateway that hears from no holder of a slice for 0.4 s refuses with a retryable error, and the client resumes on another.
