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
[Batching had been rejected](../decisions/relays.md) since commits that share a revision seemed to need a new format. They don't, if neither changes a key that the other names: either order is then a true one.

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

Default settings, and ten racks. The first run had the changes above, but none of the options that lost. The second, 40 minutes later on other hosts, also had the pings to a rack, skims, and searches by branches (about `0773f3d4`).
Each machine loaded 84 runs, one after another. Both clusters then counted the same 642,393 pairs, also after each power cut, and no append's record was lost.

| | Target | First | Second |
|---|---|---|---|
| All 20,160 runs are saved, s | 60 | **94** | **121** |
| The median loader is done, s | | 81 | 90 |
| Nodes that seemed down; loads that had to try again | 0 | 0; 0 | 0; 0 |
| Volumes | | 4,347 | 2,445 |
| Appends beside it: median; p99; worst, s | p99 0.5 | 0.27; **0.74**; 1.4 | 0.22; **0.76**; 1.2 |
| Small searches | p99 1 | 0.19; 0.69; 1.0 | 0.18; 0.56; 0.71 |
| Appends' p99 before the load; in the 10 s after | Normal by then | 0.17; 0.15 | 0.27; 0.22 |
| Power cut, with empty page caches: all up, s | 30 | 12.3 | 16.3 |
| The first small search | 20 | 6.7, in a further cut | 14.8 |
| The first count of all pairs | 20 | **25.0**, and **23.4** in that cut | 18.4 |
| A rack and one more node are cut off: all down; all repaired, s | At once | 15; 39 | 15; 38 |
| The longest append meanwhile; small search, s | | **11.5**; 0.56 | 0.75; 0.57 |
| A count that finds nothing, alone: median; worst of 48, ms | | 62; 136 | 45; 139 |
| Its p99 at 5 a second for 15 s, s | | 0.12 | 0.33 |
| At 20 | | 0.19 | 0.76 |
| At 50 | | **36, and 207 of 751 failed** | 0.45 |
| Calls for each at 50; hedges | | 3,262; 1,669 | 247; 0 |
| One machine generates and loads 6.0 million entries: million a second | | 0.46 | 0.42 |

- **The load** is held by the voters: 57 to 76% busy, with up to 28% more stolen, while the other machines were 20% busy. A voter's two programs stayed under 740 MB, the power cut included.
  In the second run the 30 slowest loaders all used one relay, whose machine was slow. A node leaves its relay only after 2 s, so nothing evens that out.
- **Volumes** of the index were about 1,950 both times, by the share that the rack degraded. The raw ones fell, probably since packs of tiny records had become smaller, and so earn fewer lanes.
- **The append of 11.5 s.** A coded volume has a slot in each of the ten racks. Each try left one silent node and met another of its rack, 28 times on five gateways, until they were down.
  Now a write that finds a node silent pings its whole rack, and the second run's took two tries.
- **The first count** in the first run waited with all machines idle, for 11,333 hedges and 10 GB of reads. The next was refused for 10 s as out of reach. Each tiny segment borrows its edges
  from others' machines, over connections that are not open yet. The second run did not show it.
- Repair begins after its usual delay of 20 s, and then takes 5 s for so little data.

## 50 and 200 nodes on ten cores

Eight loaders at a time stored 100 segments for each node, and then all were killed and started. Other work used those cores too. The build was between those of the two runs above.

| | 50 | 200 | Target |
|---|---|---|---|
| Segments; volumes | 5,022; 702 | 20,099; 2,897 | Under 3,000 |
| The load, s | 9 | 79 | |
| All up; the first count of all pairs, s | 2.7; 2.8 | 12.5; **26** | 20 |
| etcd's requests in the restart | 1,837 | 5,789 | As N |
| Its events | 12,306 | 42,964 | As N |

`relays.py list` was run again too, with a load average of about 100. Its 993 listings of ten years' catalog took 101 s, and none failed. A relay grew from 241 to 365 MB.
Its member had 707 MB before they began, where it had had 582, and did not grow. So together they now pass 1 GB. The member's size probably depends on when Go last collected after the voters' own listings.

## The control plane's size

These changes add 270 lines to the server, 210 of them for shared commits. A search of these folders for names that nothing uses found none. The leases and their probe can go with the upgrade from 0.6.2.

## For the next large runs

- All this cost 124 core-hours: 18 for three times 40 machines, and 57 and 48 for the two large runs. 240 machines take 6 minutes, or 23 core-hours, before the first load can begin. The steps above then take 7 minutes.
- **40 machines with six loads each predict the large load well,** at 4 core-hours for four trials. They need `load_bytes` of 4.5 GiB for that many. They did not show the rack's stall, nor anything about searches.
- Servers need only the two programs, etcd and their libraries: 190 MB. The client needs a Python with numpy and pyarrow, which is 435 MB, so send that to it alone.
- Have every machine wait for one Unix time. A command reached all within a few seconds, and the clocks agreed.
- Compare builds by counts, or on the same machines in turn. Record stolen time: the leader's decides the rate of loads.
- Don't run 200 loaders beside 200 nodes on a machine that others use. Each node keeps up to 64 MB of old timelines during such a load.
- **Not run:** 1,000 nodes; full segments; a doubling; voters that fail under the load; etcd 3.5, of which neither conda-forge nor Debian 12 has a build.

## A second look, on one machine

40 nodes on ten shared cores each loaded 40 small runs, once for each build. The second has [the roll](../decisions/roll-call.md), paced polls, one memo for loads that were noted together, and cheaper packing of codes.
They were not measured apart, and none has run with 240 loaders. The pacing does nothing at 40 nodes; at 240 it should halve the polls at least.

| | Before | After |
|---|---|---|
| All saved, s | 37 | 32 |
| Appends: median; p99, s | 0.34; 0.65 | 0.25; 0.47 |
| Small searches | 0.19; 0.33 | 0.09; 0.21 |
| CPU of etcd; the relays; other nodes, s | 93; 82; 152 | 86; **87**; 126 |

So the voters' CPU has hardly changed: what the reads save, five streams in place of three probably spend. **The roofline is their network.** A small load changes 1.25 kB of keys and values, and each goes to every node.
At 336 loads a second and 240 nodes that is 14 MB/s from each relay, where one pair of those machines carried 33. zlib packs 40 changes 1.7 times.
Not tried: packing commits, and one relay that sends all bulk commits, so that the leader has fewer rounds.

| | Before | After |
|---|---|---|
| Ten years' catalog, 993 listings: a member; its relay, MB | 707; 365 | 458; 366 |

The member's peak came from the voters' own listings, in pages of 65,536 keys. They now have 16,384, and Go gives freed pages back at once. Those two were measured together.
Each page makes etcd walk all later keys, so the further witnesses are told where it ends.

**Doubling,** from 20 nodes with 1,600 segments to 40: within about 30 s the new nodes tested 51% of a search's rows, and the busiest node 1.21 times the mean.
By stored bytes they had seemed to stall at 35%, which is what half looks like until the old copies are swept.
