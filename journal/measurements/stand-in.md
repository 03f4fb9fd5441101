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
The [budget](../decisions/storage-hedging.md) doesn't bind a call that is very late, or whose holder has missed a ping. Which of the two it was is not known. Hardly any rebuild won: 136 GB were hedged, and 1.8 GB rebuilt.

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

## Details of 0.9.0, moved from docs/sizing.md

These are runs on virtual machines, with records of 63 kB. Each machine had one disk, capped at 150 operations and 150 MB a second, and no record was cached.
**The cap has no seek time, and no real spinning disk was used.** Index and catalog were in memory. The hosts' speeds vary twofold, and a figure without a range is one run.

### A thousandth of the observatory

320 machines held 95 million events and their 6 TB of records. They had one core, and the voters two. The single client had a link of 1 Gbit/s, and the 50 jobs ran on the nodes' machines.
Under faults, a month was being reprocessed, one node was paused and two were destroyed. [The journal](stand-in.md) has every run.

| | Limit | Measured | Under faults |
|---|---|---|---|
| **From submit to last raw record:** the standard search, with about 55 pairs | | **0.39 to 0.51 s** | |
| The same for 50,000 scattered events | 25.2 s, by the link | 31.6 s | |
| The same for 200,000 | 101 s | | 144 s |
| 50 jobs fetch 200,000 records: the slowest | 4.2 s, by the seeks | 16.1 s | 25.9 s |
| The same from submit, when each first searches all event numbers | | 41 s | |
| Bytes that the disks read for those jobs | 1.065 times the records' | 1.45 times | |
| 778 searches of the month | | | p99 0.88 s; every run whole |
| Rebuilding the three machines, 85 GB, from all the others | 14.5 s by the disks; 21 s by the default rate | | 61 to 70 s |
| Generating and loading it all, onto uncapped disks | | 18 minutes | |
| Bytes stored straight after that | 1.43 times | 1.47 times | |

### Twelve machines

They held about 22 GB, and had two cores unless marked. The journal has the runs of [the first seven rows](stand-in.md) and of [the rest](raw-limits.md).

| | Limit | Measured |
|---|---|---|
| 20,000 scattered records | 11.1 s | 14.4 to 16.2 s |
| The same with one node paused; with two destroyed | 18.2 s; 26.7 s | 20.9 s; 29.5 s |
| The longest wait for a batch in each of those | | 0.9 to 1.4 s |
| 40 records beside a bulk fetch and 6 MB/s of ingest | 45 ms; a saturated cap adds up to 100 | Median 0.14 s, worst of 48 0.42 s. The ingest's p99 is then 0.8 s |
| Reads that holders make for two records side by side | 1, or 2 where a fragment ends between them | 1.05 |
| 90 MB/s of ingest | | p99 0.38 to 0.48 s; on one core 1.0 to 1.2 s |
| A hundred times the events for 10 s | | None refused; p99 0.46 s |
| Ten batches a second at 6 MB/s, on one core, with index and catalog on the capped disk | | p99 0.10 to 0.11 s |
| Syncs for each of them, on all machines together | 21 with this code and seven voters; 10 by the promises alone | 26, and 97 writes, when etcd saved every 5 s. It now saves every second, which should add one |
| Their longest wait when two machines are cut off, one of them the catalog's leader | About 1 s to notice and elect | 2.9 s. The backlog then shrinks slowly |
| Reads for a rebuilt record | 7 | 7 |
| Repair of a lost machine, on four cores, with no scrub | 206 MB/s | 154 MB/s. One core can't carry that |
| 8,000 scattered records during a repair, on four cores | 8.2 s without it | 12.4 s |

Twelve nodes on one busy machine had **modelled** disks of that speed, which serve one operation at a time. They held 1.6 GB. [The journal](counted-fetches.md) has the method.

| | Limit | Measured |
|---|---|---|
| 20,000 scattered records | 11.1 s | 12.4 to 13.3 s |
| The same with one node paused | 18.2 s | 18.4 s |
| 40 records beside a bulk fetch and 90 MB/s of ingest | 45 ms | Median 0.09 s, worst of 32 0.14 s |
| Bytes read from the machine's real disk for 4,000 records | 1.065 times theirs | 1.07 times |
| Bytes stored for a record of 4 | 24.3, with its label | Under 25 |

### On your own disks

```sh
./dev bench cold-fetch --config client.toml --seed 1 --steps load stored --stored 330000
./dev bench cold-fetch --config client.toml --seed 1 --steps bulk --records 20000
./dev bench cold-fetch --config client.toml --seed 1 --steps mixed --records 22000
./dev bench cold-fetch --config client.toml --seed 1 --steps ingest burst
./dev bench cold-fetch --config client.toml --seed 1 --steps repair
```

Empty every machine's page cache before the second, the third and the last. Stop a node for the last.

`stand-in` spreads 95 million events with their records, 6 TB, over a running cluster. On machine `I` of `N`:

```sh
./dev bench stand-in load verify --config client.toml --part I N --gateway HOST   # every record
./dev bench stand-in pairs --config client.toml                                   # from submit to last record
./dev bench stand-in fetch --config client.toml --sample 0                        # one client, 200,000 records
./dev bench stand-in fetch --config client.toml --sample 1 --part I 50 --start UNIX_TIME
./dev bench stand-in reprocess --config client.toml --part I N --gateway HOST     # a month
./dev bench stand-in watch --config client.toml                                   # meanwhile: each run is whole
```
