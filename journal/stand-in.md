# The stand-in on real machines

## The questions

One machine has one disk, and no room for 6 TB. [Modelled disks](counted-fetches.md) have no file system, cache or scrub.

1. On twelve machines of one core, the fewest that use the code: what do the devices count for today's fetches, and how long do those take?
   How fast does one core load whole records, and how full can its disks get? That sizes the second run.
2. On the fewest machines that hold 6 TB: do 50 jobs get 200,000 records at the disks' limit, also under faults, and how long does the rebuild of two machines take?

All machines were virtual, with 4 GiB a core. Each disk was capped at 150 operations and 150 MB a second, but not for loads. **The cap has no seek time:** it lets 15 operations through every 100 ms.
Index and catalog were in memory, in place of the SSD that the manual advises. Traffic went through tunnels on the same cores. Each figure is one run, and every record fetched was compared with the generator's.

## Twelve machines

They held 360,000 records, 23 GB, which all twelve had loaded at once. In each cluster the host starved one machine of up to half its time.

| | Limit | One core, before the changes below | Two cores, with the first two |
|---|---|---|---|
| 20,000 scattered records, s | 11.1 | 15.4, 15.6 | 16.2, 14.4, 14.4; without the changes 21.5 |
| The longest wait for a batch, s | | 1.27, 1.32 | 1.39, 0.85, 0.94; without them 6.1 |
| The busiest device's reads | 1,667 | 2,251, 2,257 | 2,254, 2,108, 2,132 |
| One node paused: s; longest wait | 18.2 | 22.6; 1.77 | 20.9; 1.34 |
| Two destroyed | 26.7 | | 29.5; 1.09 |
| 40 records beside a bulk fetch and 6 MB/s of ingest: median; worst of 48, s | 0.045 | 0.18; 0.38 | 0.14; 0.42 |
| That ingest's p99, s | | 0.66 | 0.81 |
| Reads that holders made for two neighbours | 1 | 1.25 over 32 | 1.05 over 40 |
| 90 MB/s of ingest: p99, s | | 1.00, 1.22 | 0.38, 0.48 |
| A hundred times the events, none refused: p99, s | | 0.97 | 0.46 |

Three more fetches were spoilt by the script. Two on one core took 26.1 and 25.4 s: caches were dropped in their middle, and the starved machine was gateway for an eighth of the records.
One on two cores took 44.5 s, since all twelve nodes were restarted under it. Its records were right.

**The busiest disk is at its cap throughout, so the rest is in how many reads it gets.**

- On one core it held 2,058 of the records, and on two about 1,820. Chance alone gives about 1,730. A load goes round a machine that lags, and then few of its volumes are usable, so their data slots don't even out.
- Emptied caches cost each disk about 160 more reads. That is near one for each of its files, so they are probably inodes and mappings. With nothing else running, the devices read 1.08 times the records' bytes.

Neighbours are two reads where a fragment ends between them, which is one pair in 19. The devices' own count for them was drowned by a rebalancing or a scrub both times.

The 40 records wait for the cap's next 100 ms, often twice. Only a bulk fetch that left the disks partly idle would avoid that, and modelled disks that seek don't need it.

### Straight from the holders

`experiments/storage/straight.py` took 14.9 s on the two-core machines, against 14.4 through gateways. It halves the nodes' traffic, but the disks are the limit. Gateways stay.

## Three changes

| | Problem | Gain |
|---|---|---|
| **A disk serves the oldest request first** | A request takes a turn for each extent, and went to the back each time. So a client's sixteen all ended together, it waited over a second, and disks idled until the next sixteen came | Above, where no scrub ran before the change. It is one run against three, and the starved machine had been given more data in between |
| **The scrub stands aside** for a large fetch, for a quarter of its time at most | In the rehearsal the devices read 8.0 GB during a fetch of 1.0 | 1.8 GB, with a rebalancing and the second before the fetch. With the first change, 16,000 records went from 9.8 to 6.1 s, and the longest wait from 1.43 to 0.28 s. The limit is 4.4 s |
| **The client picks the gateway that should answer soonest** | Records come in order, and a starved gateway had its full share | Below |

Eight local nodes served 40,000 warm records, at a load average of 100. The two ways took turns:

| Seconds | In turn | Soonest |
|---|---|---|
| Healthy | 5.3, 4.0, 3.9, 3.7 | 4.6, 4.1, 4.0, 4.0 |
| One node stopped for 60 ms in every 64 | 7.7, 8.3, 5.8, 5.5 | 4.9, 5.5, 5.1, 4.7 |

Two ways to even out the data slots were rejected on paper. Writing to the volume whose data slots have had least would send all of a large cluster's packs to its newest volume.
Opening more volumes while a machine lags brings back [the syncs that were saved](raw-limits.md). Turning the code by a slot for each object would do it, but changes the stored format.

## The rehearsal

24 machines of one core were to be filled to 85%. Each had 33.9 GB free, in two file systems on one device.

- They stored 43 MB/s each, with the cores 62% busy and 12% stolen. Corrow had 27%, and the tunnels 13%.
- **The load was refused at 600 GB of 660,** when half the nodes had reached their reserve. We had sized by the disks' own reserve, and forgotten that one. A large cluster stops at 30.0 GB a node, so 6 TB needs about 307 machines, not 270.
  A reprocessing is then refused too, though it adds no records.
- Voters of one core lagged, and held 9 to 22 GB where the others held 24 to 31. So the large run gave them two.
- Four jobs fetched 16,000 records in 9.1 and 6.6 s; with one node paused and two destroyed in 12.1 and 11.3 s. Three of 24 are a crowd, so repair waited.
- **A repair at the default rate fills one core.** A node writes 12 MiB a second, but takes in and sends out seven times that. The cores were 71% busy and 21% stolen. Four searches at once took 14 to 18 s in place of 0.9, and their fetches 16 s.
  A lower rate would lengthen the time at risk, so it stays.

## 6 TB on 320 machines

All had one core but the seven voters, default settings, and no racks. The 13 beyond 307 were slack for retries. The build was `7305d2f6`, less what others had added in the quarter of an hour before it.
The 50 jobs ran on 50 of those machines. The single client had four cores, and a link capped at 1 Gbit/s. Beyond 256 machines, a tunnel that has been idle for half a minute delays its next packet.

Each machine generated and loaded its share, with the command that the step `load` runs. That took 13 to 18 minutes, and no upload failed. The cluster then held the generator's 94,974,708 events, in 8.82 TB: 1.47 times the records.
Nodes had 24.1 to 30.2 GB. Caches were emptied once. Each later fetch took other records, so only inodes and mappings were warm.

### 50 jobs brought the disks down

Four jobs on 24 machines had not shown it. With 50, some holders were late. A gateway then rebuilt their records from seven other disks, which made those late too.
The [budget](storage-hedging.md) doesn't bind a call that is very late, or whose holder has missed a ping. Which of the two it was is not known. Hardly any rebuild won: 136 GB were hedged, and 1.8 GB rebuilt.

| Option | |
|---|---|
| Charge all rebuilds to the budget | Rejected on paper. One paused node of twelve needs far more than 2% |
| Wait longer before any rebuild | Rejected on paper. Every pause would cost that, and a larger crowd would pass any wait |
| **A batch goes round three holders at most** | Chosen. More are waited for, unless they are down, silent for 4 s, or 16 s late. So a failed rack can now stall a large fetch for 4 s |

The nodes were restarted with a first form of it, which counted those holders anew at each look. The form that is kept has the same rule, and ran only on one machine.

| 200,000 records by 50 jobs | Before | Again, with the end of the single client's fetch beside it | After | After, under the faults |
|---|---|---|---|---|
| The slowest job's fetch; the median, s | 56.7; 35.4 | 45.2; 23.8 | 16.1; 11.0 | 25.9; 15.4 |
| From the first job's start to the last one's end, s | 61.8 | 45.2 | 19.0 | 25.9 |
| The longest wait for a batch, s | 31.1 | 28.5 | 8.2 | 11.2 |
| Reads that holders made for each record | 12.7 | About 9 | 1.52 | About 2 |
| The slowest of the 50 searches before, s | 21.3 | 20.8 | 25.2 | 16.4 |

The seeks allow 4.2 s, so the target of twice that is missed, and so is 1.25 times under faults. In the third column the searches ran late, which spread the starts over 3 s and may flatter it.
There the busiest device made 1,191 reads, which take 7.9 s, and the median core was a quarter busy. What else held it was not traced. The devices read 1.45 times the records' bytes, with a little of the scrub's.
A third of the extra reads were of whole records, so probably clients asking a second gateway. Under the faults half were. That is the next thing to bound.

Each job's search tests a formula of the event number on all 95 million entries, which no sketch helps. One such search alone takes 0.6 s.

### One client

| | Records | Search, s | Fetch, s | Of the link | Longest wait, s |
|---|---|---|---|---|---|
| The standard search with vetoes, four times | 108 to 116 | 0.14 to 0.27 | 0.24 to 0.26 | | |
| Before the fix. The second collapse ran beside its last 95 s | 199,947 | 0.62 | 225.6 | 45% | 15.1 |
| After | 49,992 | 0.55 | 31.1 | 81% | 1.46 |
| After, under the faults and through the repair | 199,975 | 2.23 | 141.5 | 71% | 4.65 |

The first large fetch had not ended after 130 s alone, so it would have missed 80% anyway. There was no time left for 200,000 records without faults after the fix.
For the 49,992, holders read 1.09 times their bytes. The devices read 96 GB, since a fetch that its link holds back leaves them idle enough for the scrub.

### The faults

One node was paused and two were destroyed, from 4 s before the jobs' fetch to a few seconds into it. One client reprocessed a month, 528 runs, in 173 s. Another searched it 778 times meanwhile, and saw each run whole: median 0.15 s, p99 0.88 s, worst 2.9 s.

The paused node stayed paused, so three machines were rebuilt: 85 GB, read from all 317 others and written by 289. That took 61 to 70 s, by a status every 9 s, and ended 99 to 108 s after the pause.
The disks allow 14.5 s, and `repair_bytes_per_second` 21 s. But heirs are drawn at random and a slot has up to 150 MB, so one heir had 605 MB, which take 48 s at that rate.

Afterwards 50 of the month's runs were read whole, 250,000 records. The rest of the 6 TB was not compared with the generator.

## For the next large runs

- All this cost 228 core-hours: 19 for the small clusters, and 209 for 37 minutes of the large one. It took 6 minutes to start, and 2.5 to change the program once the disks were capped.
- Rehearse with as many clients as the real run has, even on few machines.
- Let one machine's script decide when a step begins. Fixed times spoilt three fetches.
