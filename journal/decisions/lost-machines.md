# Searches while machines are lost, slow or cold

## The problem

On twelve real machines 0.4.0 had a p99 of 2.5 s with two destroyed, and 137 s with a slow disk besides. After a restart searches waited
43 s. Several rules made moving work slow on purpose, since a spare had to make shortlists. Now it only reads a sketch.

## Measured

`python -m experiments.gateway.lost_machines`: seven nodes, 70 small segments, 10 fresh standard searches a second for 8 s, and every answer
asked again afterwards. Each disk takes 4 ms a read, one at a time. The table has the slowest search in seconds. All have the first engine
with sketches. The three ran side by side on a shared machine, and the second figure is from an earlier run of each at loads of 80 to 280.

| | 0.4.0's rules | These rules | And spares in memory |
|---|---|---|---|
| Healthy, just after a start | 1.34, 0.75 | 0.16, 0.17 | 0.15, 0.11 |
| Two paused | 1.03, 2.18 | 0.70, 0.70 | 0.24, 0.21 |
| Two cut off | 0.73, 1.65 | 0.74, 0.66 | 0.21, 0.28 |
| Two killed | 1.20, 1.20 | 0.64, 0.66 | 0.30, 0.24 |
| Two disks take 300 ms a read | 1.50, 4.84 | 0.96, 0.51 | 0.34, 0.38 |
| Two killed, and a third disk takes 50 ms | 1.11, 4.35 | 1.19, 1.43 | 1.43, 0.35 |
| One comes back, with a disk of 25 ms | 0.38, 0.29 | 0.50, 0.34 | 0.54, 0.51 |
| All start cold; timed from when they are ready | 3.06, 1.77 | 0.53, 0.28 | 0.45, 0.38 |

The restart shows no gain. Probably the old rules took a node that read such small sketches for slow, and went round it too; that was not checked. With three faults some
segments have only the slow holder left.

## What went

| Rule | Now |
|---|---|
| Bear with a node for 3 ns a row, from 40 to 500 ms | 100 ms for any search. With none, a hiccup would have 42 spares read 30 MB each |
| A large search blames two nodes at most | No limit. It was why a third fault cost minutes |
| A call waits for another search's shortlists | Gone |
| A search reviews its calls every 2 ms at first | From 100 ms on, every 25 ms. Before that nothing could be moved |

## Deleting was not enough

With only those gone, two slow disks still cost up to 6 s. A trace of each call showed two faults, both in how a node is judged.

- A spare that read many small pieces was under the 20 MB/s that counted as busy. So it was blamed in its turn, and its own segments moved too.
- Sound nodes that were slowed by the moved work lowered the usual share of a core, until the slow ones no longer stood out.

| A sign that a disk is at work, and not failing | |
|---|---|
| Bytes a second, as before | A sound disk that seeks delivers under 1 MB/s |
| Reads a second | On paper. A failing disk looks sound if the kernel's cache serves most reads |
| The time spent in reads, each counted for no longer than a sound disk needs | Chosen. Reads from the cache add nothing, and a read of 300 ms adds 15 |

A busy node now counts as giving a whole core when the usual share is taken. Every call is asked about at 0.3 s, so that this is known in time.
The usual share stays, for a host that starves all its nodes alike. A call is no longer doubled onto a node that is known to be slow.

## Taking work back

| Option | |
|---|---|
| Gateways learn which nodes are warm | On paper. More shared state, and stale at 471 gateways |
| A node declines whatever is not in its cache | On paper. With too small a cache every search would try all three holders |
| A node reads its segments in order, and until the end of that declines those that it has not come to | Chosen. It costs a round trip, and gateways remember nothing |

A node that has declined is told to do it anyway if the other holders decline too. So in a cold cluster each sketch is read once, at home.

## Spares in memory, or read when needed

Both are built, and the room decides. Holding all spares takes 21 bytes an entry in place of 7. A machine of 4 GiB with 200 million entries
has no room for that, and spares that filled its cache would keep its own new segments from being read ahead. So spares are read only while
the cache is under a quarter full.

## What remains

- Reading ahead takes only free room. Once a cache is full, the first search of a new segment reads its sketch.
- A node reads its own disk however slow. If a segment's other two holders are lost, searches wait for it.
- None of this has run on real machines. The segments here are a thirtieth of the real size.
