# The gateway under load

Figures are from the machine of [docs/performance.md](../docs/performance.md) unless they say otherwise. Each is one
run, each group of runs had a fresh machine, and a p99 of 300 searches can vary twofold by itself.

## One user's flood

`./dev bench flood`, with phases of 10 to 15 s. Times are the other users' standard searches, in milliseconds.

| | Quiet: median, p99 | Flooded: median, p99 | Live batches, flooded: median |
|---|---|---|---|
| Each of seven nodes takes all 32 cores | 19, 116 | 89, 1,216 | 3,314 |
| Nodes divide their host's cores | 13, 70 | 33, 201 | 578 |
| That, and `SCHED_IDLE` for the long lane | 18, 192 | 34, 296 | 667 |
| That, and 3 long threads a node instead of 7 | 14, 65 | 21, 258 | 95 |
| Divided cores, and a user's backlog counted only up to a share | 13, 48 | 32, 134 | 653 |

- At first 238 scanning threads shared 32 cores. Their low priority acts only within a node, since each is its own
  scheduling group, and presumably a thread that waits for a core often holds a lock of the cache or the allocator.
  Dividing the cores changes nothing where a node has its own machine.
- The guess that a still lower priority would finish the job was wrong: `SCHED_IDLE` gained nothing.
- Leaving cores free helped the medians and the live run, but not the p99, and off-time searches on a quiet cluster
  went from 73 to 91 ms. On a machine of its own a node would lose 40% of its scanning threads. Not taken.
- That the p99 ignored free cores pointed away from the processor, and reading the admission rule showed a fault. A
  flood's first 200 searches are all admitted before any backlog shows. That backlog then counted against everybody,
  so other users could be refused and had to retry. Now a user counts only up to a quarter of the limit.

### On real machines

Forty machines, most with one core, 30 standard searches a second. Others' p99 went from 44 to 194 ms, though their median
only from 22 to 37. A list of the slow searches showed that all twelve ended at the same instant, half a second into the
flood. The flooder's first units had all been queued as short work, first come, first served, before it counted as busy.

Serving the user with the least recent work first [had failed before](scatter.md#wrong-guesses). Now a user's place in the
queue slips by four times the work that they have just had: a few milliseconds for an analyst, and faster than it ages for
a flood. The p99 then went from 41 to 60 ms.

That run also had `SCHED_IDLE` for the long lane, and a median of 32 ms. It was taken out again: a thread of that weight
which holds the allocator's or the catalog's lock can wait a second for its next turn during a bulk load.

### Half the cores, and the idle class again

With the faster engine the forty machines gave 2.23x (median from 24 to 48 ms). With `SCHED_IDLE` they gave 1.48x (22 to
32 ms), but that run's live records were a tenth the size, so the two can't be compared. Two changes were then timed on
one machine, with `flood --seconds 15`. [One](../experiments/gateway/half-the-cores.patch) gives a user's long work half
of a node's cores while others search. [The other](../experiments/gateway/idle-class.patch) adds `SCHED_IDLE` to that.

| In the order run | Quiet: median, p99 | Flooded: median, p99 | Ratio of p99s | Live batches, flooded: median | Flooder's searches done | Quiet off-time: median |
|---|---|---|---|---|---|---|
| Unchanged | 7.8, 22 | 20, 73 | 3.3 | 69 | 16 | 17 |
| Half the cores | 9.6, 36 | 22, 182 | 5.1 | 75 | 17 | 20 |
| That, and idle | 8.6, 27 | 18, 109 | 4.1 | 63 | 18 | 19 |
| That, and idle | 9.1, 36 | 24, 100 | 2.8 | 73 | 10 | 16 |
| Half the cores | 9.3, 27 | 19, 99 | 3.7 | 66 | 14 | 19 |
| Unchanged | 9.2, 34 | 29, 110 | 3.3 | 97 | 10 | 18 |

Neither was taken: neither lowered the p99, and the idle class keeps its risk of holding a lock. The evidence is thin.
There was time for two turns each, not three, and in all but the first run the machine's cores waited 4 to 9% of the time
for their host. Among those five the cap may have taken a quarter off the median, at no visible cost to the flooder.
It can do little on a machine with one core, where it leaves two of three threads.

## Rows to one client

A profile by thread showed the gateway's one sending thread at 0.25 µs a pair, over three times any other. About a
third of that was copying rows and sending out slices. The first plan, to remove two of the five copies between node
and client, was dropped: all copying was only 12% of the profile.

| `./dev bench rows` | Million pairs a second |
|---|---|
| At first | 2.98 |
| The client's allocator keeps freed memory | 3.35 |
| Instead, gRPC's experiments that encrypt on other threads | 3.26 |
| The allocator, and the next batch prepared on another thread | 4.24 |

The experiments were left out, since a release of gRPC may drop them. Going further needs several streams for one result.

## A large fetch

The client's check copies each batch, to put a trailer after each record. Timed in one process, 45,000 records:

| Check | GB/s, with 12 and 28 requests at once |
|---|---|
| Trailers, then one CRC (the product) | 1.37, 1.30 |
| A call to zlib for each record | 0.90, 0.92 |
| One CRC of the batch, compared with nothing | 1.85, 1.83 |
| None | 1.93, 2.10 |

The third row suggested computing the batch's CRC from those in the addresses, with no copy
(now `python/corrow/crc.py`). It was right and no faster: 1.01 GB/s in the benchmark, and 1.09 to
1.22 against 0.89 to 1.28 when timed in turn on a busy machine. Its thirty NumPy calls a batch probably cost as much
of the interpreter's lock as the copy did. It was taken out again, and [came back](client-speed.md#a-large-fetch).

## Many nodes

Loading 2,000 runs into 300 nodes, one to an upload, had not ended after 100 s, with some 20 cores busy: each commit
goes to every node. A hundred runs to an upload took 33 s. A node's own memory was 37 MB with 40 nodes and 5,000
segments, and 64 MB with 300 and 20,000; if the segments explain all of it, 70,000 would take about 150 MB.
