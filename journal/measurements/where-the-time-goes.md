# Where the time goes at full size

**96.3 billion entries on 499 machines of one core,** with three copies. [The run's own page](full-size-0.9.0.md) has the questions, the traffic and what failed.
The load is of `1f23bc50`. The rest is of `7fdcf05a`, on the same data, after two machines were destroyed. Each figure is from one run.

| | Load | A standard count, 2 a second (median of 55) | The job's search, with rows | The job's fetch | An off-time count |
|---|---|---|---|---|---|
| **It took** | **779 s** | **0.74 s** | **1.6 s** | **43 s** | **22 s** |
| **The limit** | 120 s | 0.015 s | 0.12 s | 19 s | Not counted |
| Times the limit | 6.5 | 49 | 13 | 2.2 | |
| Today's work, spread evenly | 400 s | 0.078 s | 0.095 s | | 6.3 s |
| The quicker 90% of machines took, in the mean | | 0.12 s | 0.18 s | | 15 s |
| Half had finished | 674 s | | | 39 s | |
| 90% had | 698 s | 0.23 s | 0.43 s | 40 s | 17 s |
| The last had | 779 s | 0.48 s | 0.58 s | 43 s | 20 s |
| A single request: typical; slowest 1% | A run: 101 s; 163 s | 0.74 s; 2.1 s | | | |
| Computing | 29% in programs, 29% in the kernel | 49% of a call's time | 52% of a call's time | 2% and 6%; the client, 2.7 cores in a later probe | 23% in programs, 33% in the kernel |
| Sending: the tunnel's part of that; MB/s | 10%; 20 | 3%; 0.4 | 3%; 0.1 | 3%; 0.4 | 7%; 3.8 |
| On disk: idle for it; the disk is busy | 0.2%; 2% | 0.1%; 0.9% | 0.1%; 0.4% | 0.1%; 0.3% | 0.6%; 10%, at 178 MB/s |
| Stolen by the host | 10% | 3% | 3% | 2% | 5% |
| Idle | 33% | 70% | 86% | 89% | 38% |
| Waiting for what | Not for the disk. Probably for other holders | A core and the network; then the last machine | The same. 0.9 s of the gateway's time is not explained | The client's CPU | Not known. It made 24 calls a node |
| Why the last were last | One machine lost 28% to its host, and its two runs took 480 and 298 s | See below | Not known | Records come in order, so all are needed until the end | It had a quarter more work |

How the limits are counted:

- **Load:** what no design could save on these machines. The generator took 50 s of each core, and the tunnel 70 s.
- **Count:** three round trips of 3 ms, and the 2.5 million rows that a node tests, at 24 bytes each and an assumed 10 GB/s.
- **Rows and records:** that, and 31 MB and 5.8 GB over the client's link. It carried about 300 MB/s from nine plain TCP senders.

[The full output](where-the-time-goes.txt) has every row of both builds. Shares of time come from each machine's /proc, once a second. A call's time and work come from the gateway's log.

## The last machine of a standard count

| While the search ran, the last machine | `1f23bc50`, 2 a second | 5 a second | `7fdcf05a`, 2 a second | 5 a second |
|---|---|---|---|---|
| Lost over 15% to its host | 13 | 41 | 13 | 26 |
| Otherwise, was under 25% idle | 25 | 102 | 3 | 86 |
| Otherwise, worked over twice as long as the usual node | 3 | 0 | 7 | 3 |
| None of those | 16 | 4 | 32 | 31 |
| Its call took; of which work, ms, at the median | 1,241; 128 | 6,674; 148 | 479; 112 | 1,514; 92 |
| The median machine was idle, over the whole row | 68% | 31% | 72% | 45% |

The last machine waits far more than it works. At five a second it is mostly in a queue of its own, and at two, on the later build, over half had an idle core: they waited for the network or for another node, which these records can't tell apart.
On the first build the voters were often last. They use 1.2 of their two cores nearly at rest, with 11,000 TCP segments a second each way, and their logs have 63 requests for the catalog's lead. The later build deals them less.

## A typical node's functions

`perf` of one machine on `1f23bc50`, in per cent of its time:

| | Standard counts, 2 a second | One off-time count |
|---|---|---|
| Busy | 34 | 82 |
| The kernel, tunnel included | 11 | 53 |
| `corrowd`'s own code | 17 | 15 |
| The largest functions | `pick_values` 2.3, `walk_on` 1.3, `find_spans` 1.0, `memmove` 0.9, `bisect_all` 0.8 | Copying from the page cache 10.7, `kswapd` 6.0, CRC 2.6, `memmove` 1.5, `pick_values` 1.3 |

A standard count's profile is flat. An off-time count is bound by reading: 3.5 to 3.9 GB from each disk, or about 19 bytes an entry.
