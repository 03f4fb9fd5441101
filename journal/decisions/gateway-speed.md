# The gateway under load

Figures are from the machine of [docs/performance.md](../../docs/performance.md) unless they say otherwise. Each is one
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
one machine, with `flood --seconds 15`. [One](../../experiments/gateway/half-the-cores.patch) gives a user's long work half
of a node's cores while others search. [The other](../../experiments/gateway/idle-class.patch) adds `SCHED_IDLE` to that.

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

### A lane for floods

The scheduler's own trace (`perf record -e sched:sched_switch -e sched:sched_waking`) of 2 s of a flood showed the scans on 26
of 32 cores and only 0.5 idle. Any other thread that woke waited 0.1 to 0.3 ms for a core on average, and 2 to 4 ms one time
in a hundred. A search wakes about a hundred threads, and waits for the slowest node. Scans had also spent 29 thread-seconds
waiting for the C library's own locks, up to 120 ms at a time.

Policies were then switched inside one running cluster of 100 million entries, for 6 s each. Milliseconds for all the
analysts' searches, and the flooder's finished searches. Each node has four cores, and six threads for long work.

| | Median | 90th percentile | Flooder's searches |
|---|---|---|---|
| No flood | 5.4 | 8.6 | |
| Unchanged, three turns | 12.5 to 15.2 | 21 to 27 | 56 to 71 |
| The flooder's new searches skip the short lane | 13.7 | 22 | 73 |
| That, and a kernel time slice of 50 ms for scans, so that others pre-empt them | 13.6 | 22 | 76 |
| That, and `SCHED_IDLE` | 11.6 | 21 | 58 |
| Three threads a node, three turns | 8.7 to 8.9 | 13 to 14 | 54 to 72 |
| Two threads (chosen), five turns | 6.8 to 7.5 | 10 to 12 | 35 to 45 |
| One thread | 6.3 | 9.3 | 14 |

The guess that better pre-emption would do was wrong: only idle cores help. The section above had drawn the opposite
conclusion from p99s, which in so short a phase are set by the flood's first half second, when its connections and threads are made.
Medians would have told it.

A user floods a node if they have more than eight calls there. Their recent work was rejected as the sign, on paper: the cap would
lower it, and so switch itself off. The cap holds only while someone else searches, so one user's sweep still gets a
whole idle cluster. On a machine with one core it leaves one thread of three.

Old code (`a3c1481`) and new, which also has [another allocator](allocator.md), in turn:

| | Quiet: p99 | Flooded: median | Flooded: p99 | Ratio of p99s | Flooder's searches |
|---|---|---|---|---|---|
| One machine, old | 22, 38, 36 | 21, 20, 22 | 72, 101, 75 | 3.2, 2.7, 2.1 | 15, 21, 42 |
| One machine, new | 34, 46, 27 | 12, 13, 13 | 58, 88, 46 | 1.7, 1.9, 1.7 | 18, 17, 24 |
| Forty machines, old | 75, 84, 75 | 39, 40, 38 | 114, 106, 365 | 1.5, 1.3, 4.9 | 27, 31, 32 |
| Forty machines, new | 72, 76, 77 | 29, 26, 27 | 88, 93, 79 | 1.2, 1.2, 1.0 | 28, 29, 25 |

The medians are the firm result. On one machine the ratio owes something to a high quiet p99, and the ranges of the flooded p99 overlap.

That showed on a quicker machine, with the final code. The quiet p99 was 12, 12 and 28 ms, and the flooded one 102, 44 and 21, so the
target was missed twice, although the median only went from 6 or 7 ms to 9 or 10. 
### The slowest searches, traced

Each call of each search was stamped in the client, beside the scheduler's trace on the same clock. For a slow search, the
chain of threads that had woken each other was followed back from its last row. Three of the causes were the benchmark's own.

| Cause | Seen as | Cure |
|---|---|---|
| The benchmark's first check imported pandas, in each analysts' process and each phase | 0.2 s in which 49 other users waited for that interpreter, 3 to 30 ms a search | It is imported before the clock starts |
| The live run's process imported NumPy as the phase began | 31 cores of spinning threads for 0.1 s | `OPENBLAS_NUM_THREADS=1`, as in the command line |
| A fetch of 200,000 records shared its interpreter with other users | Their calls left up to 27 ms late | It has its own process |
| A flooder's first eight calls made it "the last analyst", so it had the short lane until someone else posted work. Queued units never changed lane | 18 cores in the short lane for 0.1 s. A new thread of low priority waited 16 ms for a core, and others in the kernel behind it | The last two analysts are remembered, and a unit's lane is checked again at its turn |
| Half of five cores was three threads, so 21 of 32 cores | Threads waited behind a scan until the next tick, 4 ms | Two threads |
| An off-time search and the flood together wanted more cores than there are | The same | The flood waits, up to 30 ms a unit, while short work has over half the cores |
| A call's six runners queued for the plan's lock | One that waited for a core held up the rest | The first plans, and then starts the others |

The first three also raised the quiet p99, and they seem to be the slow reader's whole miss: with the first two
mended, the old server had a p99 of 10 ms with and without one, in one run. The burst of admissions, suspected above, made some 450 threads
and did no harm once its units were out of the short lane, so admission is unchanged.

Policies were switched every 250 ms in one cluster, in all combinations, at 80 searches a second under a flood. Each row
has 170 to 330 standard searches, so the 97th percentile is the firmer figure.

| | Median | 97th percentile | p99 | Off-time: 90th percentile |
|---|---|---|---|---|
| Three threads | 9.4 | 17.6 | 20.2 | 26 |
| Three, and longer time slices for all workers | 9.0 | 16.9 | 18.4 | 32 |
| Three, and [a yield every 0.5 ms](../../experiments/gateway/yielding.patch) | 8.2 | 14.7 | 16.4 | 26 |
| Two threads | 7.4 | 12.3 | 14.3 | 21 |
| Two threads, in a second run | 6.9 | 12.4 | 14.9 | 20 |
| Two, and the yield | 6.6 | 12.0 | 14.2 | 22 |
| Two, and waiting for short work | 6.8 | 10.1 | 12.3 | 15 |
| Two, and one planner | 6.5 | 10.5 | 12.0 | 20 |
| Two, and both of those (chosen) | 6.5 | 10.5 | 11.6 | 18 |

In that trial the flood waited for any short work at all. The product waits only for that of over half the cores, or a large
node would starve it. Yielding with three threads would leave a flood half as much again, but the others come first.

The benchmark, with old code (`40d2155`) and new in turn. Each has its own harness, so the gain is the sum of both kinds of cure.

| | Quiet: p99 | Flooded: median | Flooded: p99 | Ratio of p99s | Flooder's searches |
|---|---|---|---|---|---|
| Old | 10, 12, 17 | 14, 10, 13 | 154, 82, 59 | 14.8, 6.9, 3.4 | 27, 30, 21 |
| New | 10, 11, 11 | 7.8, 8.7, 7.0 | 17, 19, 12 | 1.6, 1.6, 1.1 | 28, 20, 36 |

The old server with the first two cures of the harness still gave 2.9x, in one run (9 to 27 ms). The new one
gave 2.5x (10 to 24 ms), before the last two cures and with big fetches in shared interpreters.

To part the two, both servers then ran under the mended harness, in turn, on a second machine:

| | Flood: quiet and flooded p99 | Ratio | Slow reader: ratio |
|---|---|---|---|
| Old (`40d2155`) | 22 to 36, 18 to 56, 19 to 38 | 1.7, 3.1, 2.0 | 1.0, 0.9, 1.1 |
| New (`0caa070`) | 26 to 45, 20 to 23, 19 to 36 | 1.7, 1.1, 1.9 | 0.9, 1.1, 1.1 |

So the slow reader's miss was the harness's, and so was most of the flood's. The server's own gain is real but small, and the ranges overlap.

One user's sweep of off-time counts, twelve at a time, ran at 61, 59 and 53 a second on an idle cluster, against 58, 54 and 52 before.
Beside an analyst it fell to 42, 41 and 40, from 55, 49 and 48.

A quiet search is now a chain of some thirty threads, each woken on a cold core, and its p99 is that chain run slowly. The largest links
are the catalog's read for `latest` (2 to 3 ms) and the gateway's plan (0.4 to 1.2 ms). Not asking gRPC whether the client has gone, and
sending a small result as one batch, each changed the median by less than the noise of 0.3 ms, and were left out. One outlier remains, in
one or two searches of 2,000: a full collection of Python's garbage, 35 to 50 ms, in the client.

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
