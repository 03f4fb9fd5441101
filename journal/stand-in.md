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
