# The redesigned catalog on real machines

## The questions

On one machine, 200 loaders and their nodes share ten cores with the voters, which get a two-hundredth each. That run saved 22 runs a second, and then the
machine, which others were using too, ran out of memory. So it can't say what voters with two cores of their own can take, nor what a real network adds.

1. On 40 machines, the fewest whose loaders can saturate the voters: how many small loads a second do they take, and where does their time go?
2. On 240: do the issue's rows hold for the load, the power cut, and a rack and one more node?
3. On 240 again: has the stall under a rack's failure gone, and do the changes to hedging since cure the collapse at 50 searches a second, and the slow first search?

All machines were virtual, with one core and 4 GiB, and the voters with two. Round trips took 2 to 6 ms. The tunnels took 0.2 to 0.3 of a core on a voter, and the hosts stole up to 0.56.
So two trials of one build can differ by a tenth or more, and **each figure is from one run**. A small run has 5,000 entries with raw records of 4 bytes.
`experiments/catalog/observer.py` ran beside the loads: up to ten appends and five small searches a second, with every answer and record checked.

## The queue of loads fell apart

The first run, on 40 machines with `8c1e2ece`, saved **49 runs a second**, with the voters 55% busy and the rest 18%. Fourteen loads gave up after 10 s at the catalog. etcd's history showed why:

| Of 12,000 commits, for 1,990 loads | Count |
|---|---|
| Packs, segments and offers | 5,964 |
| Holders' sizes | 2,435 |
| Notes | 1,605 |
| Publishing | 1,420 |
| Appends and compactions | 577 |

A further 23% of all proposals were refused. So 1.4 loads published together, where tests had four or more. A load that had been passed over held up only others like it. New loads thus saw an empty queue,
published one at a time, and kept beating the old queue's leader, which was backing off. An append probably started it: the rule went by the record of the latest change's run, and that was the live one.

| Change | |
|---|---|
| Whoever publishes erases the offers that it passes, and their loads offer again | There is one queue, and the rule for a second is gone |
| A note that another has overtaken leaves `noted/` alone | Before, all who noted at once took turns at that key |
| A holder records all its sizes in one commit | We did not have writers record them: every caller of `commit_object` would need the size |

These three were not measured apart. From here on each of the 40 machines ran six loads at once for 25 s, to stand in for 240.

## Commits that go together

A commit cost a voter about 3 ms in all, not the 1 ms measured in a flood on one machine. Most of that is its round of consensus, through the tunnels.
[Batching had been rejected](relays.md) since commits that share a revision seemed to need a new format. They don't, if neither changes a key that the other names: either order is then a true one.

| Bulk requests that a relay has in etcd | Runs a second | Appends: median; p99, s | Small searches |
|---|---|---|---|
| 8, each one commit | 146 | 0.50; 1.08 | 0.33; 0.65 |
| 2, shared | 206 | 0.39; 0.83 | 0.20; 0.54 |
| **1, shared** | 228 | 0.50; 1.22 | 0.17; 0.33 |
| The same, and a refused commit tries again without a sync, on other machines | 221 | 0.30; 0.54 | 0.20; 0.55 |

So the narrower queue is better for searches, which is the gain that it had lacked. We first wrote a group as one flat transaction, whose members would go alone if it failed.
That was dropped unmeasured: the one commit that fails is usually for a key that many want, and would cost ten others a turn each. etcd's nested transactions judge each by itself.

## Three options that lost

A load then took 0.96 s: 0.21 for its first sync, 0.32 to store, 0.30 to offer and be published, 0.12 for the note and 0.01 for the memo. **The memo, which we had suspected, is no limit.**
`experiments/catalog/load_latency.patch` has these:

| | Runs a second | Appends: median; p99, s |
|---|---|---|
| None (chosen) | 221 | 0.30; 0.54 |
| A plain load skips its first sync | 250 | 0.42; 0.98 |
| Publishing and noting are urgent, and an append waits for the loads' note | 218 | 0.42; 0.66 |
| All | 255 | 0.40; 0.67 |

In each, etcd's leader had no idle time left, so what one step saved the others lost, and appends paid. The other voters were 70% busy.

What is left to try: keep the leader's node from relaying (about 0.4 of its two cores), ask the three witnesses of a sync at once, and commit a small load's last objects with its offer.

## 240 machines
