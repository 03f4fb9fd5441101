# The first try at full size with format 7

*[A later run](full-size-0.9.0.md) has replaced these figures.*

## Questions that only real machines answer

This release's pipeline, format 7, homes by hash and probation have run only as processes on one machine, which has neither the 10 TB of disk nor the cores.

1. **Twelve machines of one core and 4 GiB, each with its true share** (190 million entries of `harsh`). Does that fit the disk and the memory, and how fast does it load?
   What do a standard and a mixed search cost a node, warm and cold, and in which functions? Can the full size finish?
2. **About 500 such machines, with 95 billion entries.** How long do the load, the brief's own job and the analysts' searches take beside their limits, and what holds up the last machine?
   At what rate does it break, and how? Does the tail hold with paused, slow, cut-off and destroyed machines, and after a power loss?

A step with 60 machines was left out for want of time. Its faults were put to the 499. The two clusters took 11 and 388 core-hours.

## The table

**96.3 billion entries on 499 machines,** with three copies. The cache had 1.5 GB for the load, and 2.2 GB afterwards.
The load ran on `46a2cfeb`, and the rest on `5d0558de`. Both are main of their hour, with this harness; the second has `8e3dd4ee` and `1ee1370c`. Each figure is from one run.

| | Load | A standard count, alone (median of 92) | The job's search, with rows | The job's fetch |
|---|---|---|---|---|
| **It took** | **610 s** | **0.34 s** | **0.97 s** | **110 s** |
| **The limit** | 92 s | 0.014 s | 0.06 s | 9 s |
| Times the limit | 6.6 | 24 | 16 | 12 |
| Today's work, spread evenly | 324 s | 0.053 s | 0.056 s | |
| Half of the machines had finished | 554 s | About 0.065 s | About 0.08 s | 101 s |
| 90% had | 581 s | 0.11 s | 0.15 s | 105 s |
| The last had | 610 s | 0.29 s | 0.43 s | 110 s |
| A single request: typical; slowest 1% | A run: 83 s; 133 s | 0.34 s; 2.3 s | | A batch: waits of up to 1.2 and 2.4 s, in two later tries |
| Up to the 90%: computing | 25% in programs, 31% in the kernel | 73% of a call's time | 63% of a call's time | 3% in programs, 7% in the kernel |
| Sending: the tunnel's part of that; MB/s | 9%; 24 | 0.3 MB/s or so | 0.4 MB/s | 3%, as at rest; 0.3 |
| On disk: idle for it; the disk is busy | 0.2%; 2% | 0.1%; 0.6% | 0.1%; 0.2% | 0.1%; 0.1% |
| Stolen by the host | 9% | 2% | 3% | 3% |
| Waiting | 35% | 27% of a call; machines are 74% idle | 37% of a call | 87% |
| For what | Not for the disk. Probably for other holders, with one upload a machine | For a core and the network; then for the last machine | The same; then 0.5 s for 33 MB to reach the client | For eight gateways, which were 54 to 79% idle themselves |
| Why the last were last | Each began a run just before the numbers ran out. One also lost 16% to its host | See below | Its host stole 58% of its core | Records come in order, so all are needed until the end |

How the limits are counted:

- **Load:** what no design could save on these machines. The generator took 37 s of each core, and the tunnel 55 s for two copies out and two in.
- **Count:** three round trips of 2.9 ms, as measured, and the 2.0 million rows that a node tests, at 24 bytes each and an assumed 10 GB/s.
- **Rows and records:** that, and 33 MB and 5.9 GB over a client's link of 660 MB/s. That speed is from [an earlier run](cluster-runs.md).

[The full output](full-size-first-try.txt) has every row. Shares of time come from each machine's /proc, once a second. A call's time and work come from the gateway's log. Its own figure for half of the nodes is too high, since heads answer in bunches, so the table has the mean of the quicker 90%.

### The last machine of a search

From the 90% to the last takes longer than all before it. Of 93 counts, the last machine was one:

| Whose host stole over 10% (28 machines) | That worked over twice as long as the usual node | That was a voter | None of those |
|---|---|---|---|
| 26 | 33 | 11 | 23 |

At five a second the median machine was 59% idle, and four were last in half of the searches. They used 1.9 to 2.3 times the median's CPU, for 0.8 to 1.4 times its rows of skims. So they were mostly slower, and were not relieved.
Shares are uneven too: the busiest node tests 1.6 times the median's rows of skims, and 3 times its other rows, which are showers'.

| The same 20 counts: a node's CPU, idling included | All | Without showers | Showers alone, 1.4% of the entries |
|---|---|---|---|
| ms | 82 | 53 | 28 |
| Rows tested, millions | 2.0 | 1.3 | 0.7 |

## Pushed until it breaks

| Standard counts | Median; p99 s | Finished a second | Repeated calls for each, beside 490 first ones | Probations for each | Idle |
|---|---|---|---|---|---|
| `46a2cfeb`, 2 a second | 48 of 59 unfinished after 20 s more | 0.2 | 12,300 | 63 | 18% |
| `5d0558de`, 1 a second | 1.6; 4.5 | | 508 | 27 | 77% |
| 2 a second | 1.5; 5.4 | | 353 | 11 | 73% |
| Through four gateways | 0.70; 3.5 | | 57 | 1.2 | 73% |
| 5 a second | 3.6; 9.5 | 4.2 | 420 | 12 | 48% |
| Through eight gateways | 1.9; 9.7 | 3.8 | 47 | 1.1 | 59% |
| 20 a second, single tries | 10; 18 | 2.0 | 855, refused ones included | 8 | 32% |
| Through eight gateways | 2.4; 11 | 4.9 | 8, likewise | 0.1 | 52% |

The first row differs from the third by its build, its cache and a restart, so the gain of each is not known. The shared gateways were voters, with two cores.
In the rows at five a second, and perhaps the last, the links of two machines to some others failed by themselves.

**Mixed traffic at five a second breaks it.** Of 256 searches sent in 50 s, 86 were refused for a minute or had not ended 65 s later. Picks took 5.7 s at the median, and appends up to 13 s.
Five nodes grew by up to 1 GB in a few seconds, to 3.5 GB, and vanished without a line in their logs. That was probably the kernel's killer; we did not read its log. Our cache was 1.4 GB above the default.
Counts were back at 0.4 to 0.8 s within 10 s of the end. A minute later the seven lost nodes were repaired.

## What stands in the way

1. **Gateways that seldom search take sound nodes for slow ones.** The same traffic through a few gateways makes a seventh of the repeated calls, in half the time. A first packet to a peer takes 24 ms here, against 3.
2. **The slowest machines set the rate.** A search's mean work of 65 ms a node would allow 15 a second. The best was 4.9, with half of all cores idle.
3. **A fetch floods its gateway.** For 0.5 GB, holders read 1.5 times as much, and 1.4 times when it was fetched again. A single gateway delivered 11 to 37 MB/s; at worst it was 3% idle, lost 40% to its host, and had 431 TCP timeouts in 2 s.
   It seems to ask for more than its link takes, and then to ask again for what is late. It needs a bound on its bytes under way, and a budget for hedges.
4. **Off-time searches cost 6.6 s of each node,** a hundred standard ones, and are a tenth of the mix. Five mixed searches a second need several times the cores.
5. **Searches' memory outside the cache** was not bounded well enough. It was probably [copies of one request](../bugs/copied-requests.md).

## Twelve machines

They ran `d2f741bb`. Loads were refused at 156 million entries a machine, since twelve keep a larger reserve than 499. A run took 86 s, and a node 1.9 GB.

| Standard counts | A node's work, mean ms | MB that it reads | Alone | 2 a second | More |
|---|---|---|---|---|---|
| The default cache | 110 | 49 | 0.26; 1.4 s | 1.4; 10 s | At 5: 42; 62 s, with 426 calls each |
| 2.3 GB, after a restart | 145 | 22 | 0.38; 2.0 s | 1.5; 4.9 s | At 4: 6.7; 18 s |

**A wrong guess:** we blamed the cache, and a larger one gained nothing that the draws did not hide. Showers were read anew each time, whatever the room: 14 MB and 33 ms a search, against 0.3 MB and 48 ms for all the rest.
The kernel took as much as `corrowd`, and no function over 4%. A standard search was dear enough to lose its priority, after which admission ignored it.
`d89ef9b8` and `8e3dd4ee` came of this. On the 499, with a quarter more entries each, a search took 65 ms and read about 1 MB.

## What was checked

All 1,257 answers on the 499, and 475 on the twelve, passed [the audit](../../docs/benchmarks.md#the-audit), whose samples are about an hour of the history. Those of the probes for fetching and for showers were not audited.
One count had the same 1,000 bins of the whole history with skims, without them, and after two machines were destroyed. Each of the job's records was the generator's.

## What failed, and what was not run

- The first try at the job was cut off after 130 s, in its fetch. Without an isolation veto the job would have over 100 million pairs, nearly all in showers.
- A process of analysts that failed at its start was waited for, which idled the twelve for ten minutes. Give every step a time limit.
- Not run: four copies; default settings; a row of 1,000 searches; records for every event; faults at five mixed searches a second; two machines cut off at once; a profile on the 499.

## Repeating it

[Benchmarks](../../docs/benchmarks.md#at-full-size) has the commands. Prepare the notes and the keys first, and rehearse on one machine. Send Python's libraries to the client alone.
Starting 500 machines took 5.5 minutes, copying the server 80 s, and the load 10 minutes. Dealing out the runs one by one kept the load's tail at 5%, where fixed shares had [doubled it](full-size.md).
Each machine's compressed records stay under 128 kB an hour. Collect them before destroying any, and audit after giving the machines back.
