# Work by what a machine has shown

## The problem

On [499 machines](../measurements/where-the-time-goes.md), four were last in half of all searches, and half of all cores were idle. Those four needed twice the usual CPU for their share.
[The one measure](one-measure.md) could not see that. A node knows its wait for a core, but not that its core is slower than others' or its rows dearer. And a gateway that seldom searches has heard nothing lately.

| Option | |
|---|---|
| Each node times a fixed loop | On paper. It would miss showers, and neighbours that take the memory's bandwidth |
| Each gateway learns from its own searches | On paper. With 400 gateways, each has one in 80 s |
| Each search carries what its gateway knows | On paper. What a search has shown would wait for that gateway's next |
| A gateway whose search has ended tells all nodes, unless one has within a second | Chosen. It goes the way of probation's news |

A node's **cost** is its work times its stretch, for the weight that it did, beside the median node's. It moves by a quarter at each comparison, and stays within four times the usual.
Searches of under 8 ms a node teach nothing. The deal divides each node's speed by it. It accuses nobody, and repeats no call. Time that a host steals is not counted.

## Also changed

- **Holders that have finished take what a long search has left,** as far as they would be done sooner even if they had to read it. They split a slice if need be. One off-time count had taken 45 s, for 6.6 s of the mean node.
- **All gateways together earn the repeats of 32.** Each earned one a second, so one that seldom searched found its 128 saved up every time: a quarter of its calls. Now it is 7% in the long run, by a unit test alone.
- **A client's retries share the budget of its races,** once a search has been begun and has failed three times. Eight such searches made 82 tries in a second, and now make at most 29. Refusals at the door waste no work, and keep their own pauses.
- **One user's flood closes no door.** Nodes put that user's calls last, but counted them as short ones that had had no turn. So others were refused until the scans had proved long.
- **A search that has had under 1 s of a node comes first among its long work.** A standard search drops there if its shape has been dear, or if others' scans keep the disk busy. It then waited behind the six oldest scans.
  On the 499 under mixed traffic, nine tenths of a cheap search's nodes answered in 0.7 s, and the last in 7 s, having worked 64 ms. That this was the cause is a guess from the code, and the change came after the run.

## Results

| The 499, standard counts: median; p99, s | Before | With costs, and the first four above | Repeated calls for each |
|---|---|---|---|
| 2 a second | 1.2; 4.8 | 0.74; 2.1 | 123, then 41 |
| 5 a second | 6.1; 24 | 1.6; 4.5 | 293, then 88 |
| 20 a second: finished a second | 3.7 | 5.6 | |

These are single runs, and the later build also had changes to the engine, so **the gain of costs alone is not known there.** The nodes that were most often last then had 0.9 to 1.2 times the median's CPU.
**Mixed traffic is still missed.** At one a second standard searches were no quicker. At five, 399 of 1,021 got no answer, and standard ones took 7; 135 s.

By themselves, with `experiments/gateway/uneven.py` on four cores, at a load of 50 to 80:

| | Before | After |
|---|---|---|
| Two of twelve nodes run a build that is nine times slower: a search, s (nine rows of 20, in three turns) | 0.16 to 0.29 | 0.12 to 0.19 |
| The busiest node's CPU for it, s | 0.17 to 0.23 | 0.05 to 0.07 |
| All of a long search's work lies in one segment: s (three searches each) | 10.2 to 11.4 | 5.4 to 5.7 |
| Its CPU, s | 11.5 to 13.0 | 12.5 to 14.0 |

Among 400 simulated nodes of which a tenth are twice as slow, the busiest goes from twice the usual work to under 1.25 times.

Beside ten users' scans of their own shape (`mistaken.py`), four standard searches took 4.9 to 15 s, and one was given up. Now they take 1.3 to 1.4 s, for 0.2 s alone. With eight users and two at a time, both builds took 0.7 s.

Beside one user's 32 scans of a new shape, the slowest standard search took 7.0 and 5.6 s, and now 1.2 and 0.9 s. With a known shape it took 0.9 and 0.6 s, and now 1.2 and 1.7 s.
Those are single rows of about 20 searches, with twelve nodes on two cores. At rest it is 0.1 s, so **twice that is still missed.**

## What remains

- Under mixed overload each search still repeats hundreds of calls. A third of the hedges are for nodes that seem lost, which no budget bounds.
- Hedges, questions and a search's later calls go direct, often over new connections. Sending them by way of heads is still the next thing to try.
- While cheap searches fill the cores, dear ones get a twentieth, or are refused. No share is kept for them.
