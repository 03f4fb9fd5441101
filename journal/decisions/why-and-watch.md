# Why not, and watching

## Why

**Problem.** To say what drops an event, without a second implementation of pairs, shifts, third events or vetoes.

| Considered | Why not |
|---|---|
| One request for each step, from the client | The client would have to take cuts apart, and every pair in each window would travel |
| Marking reasons in the engine | It drops pairs in many places, in an order that follows their yield |

**Decision.** A node runs up to three looser searches on the events that are asked about, and tries each clause on what they find. A veto becomes a near that picks its first event.
The third search exists because a pair without a third event has no row. To compare two results, the request names whole rows, since a prompt may be selected with another partner.

1,000 events of 8 million took 0.02 to 0.11 s for eight of the example selections, and 0.06 to 0.36 s for that of accidentals: wall time, three calls each, on a busy machine.

## Watching

**Decision.** The client asks for the latest snapshot twice a second, and searches the times that have become final. A snapshot never changes, so a failed search is asked again, and no node holds any state.
A stream from the nodes would save up to half a second, and would need its own way to resume.

At first it looked again as soon as it had a result, so a hundred watchers searched after every append. With 100 watchers and ten appends a second, on a machine with four times as much work as cores:

| | An append's median, ms: alone, watched | A pair's delay, s: median, p99, longest |
|---|---|---|
| Looking at once | 32, 102 | 0.28, 0.90, 1.35 |
| Twice a second | 36, 88; 47, 104 | 0.29, 0.64, 0.90; 0.30, 0.73, 1.20 |
| The same, with the five nodes on four cores of their own | 23, 52 | 0.29, 0.57, 0.72 |

Every watcher got each pair once. But 200 searches a second do slow the appends of so small a cluster, so that target is missed. Where the time goes was not measured.

A trim can't be told by the watermark alone, since the next run may have passed the old one by the next look. So when the runs' revision changes, the watch reads their ends.

**Half of the watchers' cost was their `latest`.** A look now names the snapshot that it last saw, and a gateway that has further appends answers from its own copy.
`experiments/catalog/watchers.py`, with five nodes on four cores:

| | An append's median, ms: alone, watched | Cores while watched: nodes, etcd |
|---|---|---|
| Before | 32, 103 | 1.3, 1.2 |
| With [the roll](roll-call.md), twice, earlier on | 35, 69; 39, 71 | 1.7, 1.0; 2.1, 1.1 |
| And `after`, with cheaper searches too | 35, 44 | 0.8, 0.2 |
