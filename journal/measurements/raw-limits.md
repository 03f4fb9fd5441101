# Fetch and append at the disks' limits

Twelve virtual machines and a client. Each had one disk capped at 150 operations and 150 MB a second, with ext4 and no journal. Servers had one core unless
four are named. Operations are from `/proc/diskstats`, where a flush also counts as a write. `./dev bench cold-fetch` checked every record of each bulk fetch.
Changes were added one after another, and each figure is one run on hosts whose speed varies twofold. The run on 450 machines was not attempted.

## The limits

| | |
|---|---|
| A synced append to a fresh file | 3 operations: data, inode, flush. About 4.6 in our extents, probably since they have a block of mappings too |
| A synced write over zeros | 2.1 |
| A batch, by the promises | 10 syncs: records on three machines, index on three, and four of seven voters |
| A batch, as it is laid out | 21: ten fragments, four copies of the segment, seven voters |
| A record; a rebuilt one | 1 read; 7 |
| Repair | Seven bytes read for each written: 11 x 150 / 8 = 206 MB/s |

**The cap lets 15 operations through every 100 ms.** On a saturated disk fourteen reads take no time and the next takes 99 ms. A real disk doesn't do that.

## Ten batches a second at 6 MB/s, all on one disk

The first run of each pair is on a new cluster.

| | Syncs, writes a batch | p99 | Longest wait when the leader and another are cut off |
|---|---|---|---|
| 0.4.0 | 54, 181 | 10.3 s, and growing | |
| etcd saves its database every 5 s, not every 0.1 | 39, 131 | 1.26, 0.97 s | |
| A growing volume's size is recorded as it doubles, not at each eighth | 29, 113 | 1.16, 0.23 s | 5.7 s, and growing |
| **Live batches open a further volume every 10 s at most** | 26, 97 | 0.11, 0.10 s | 2.9 s |
| And zeros ahead of small frames (not kept) | 26, 85 | 0.17, 0.18 s | 2.5 s |
| Three copies in place of the code, without zeros (not chosen) | 17, 57 | 0.12 s | |

The guess was the ten fragments. But the voters made 1,310 syncs where other nodes made 320: most were the catalog's.
Then came a trap that holds itself shut. Each early batch opened two volumes, which doubled its cost. The backlog made the client use eight gateways,
and each of those opened 24 volumes too. Two failures spoil nearly all open volumes, and sprang it again.

**etcd now saves every second, not every five.** With 5 s, the test of a full catalog failed three times of three on a busy machine: calls timed out five seconds
into a run of large commits. It passed three of three with 1 s and with 0.5 s, and two of two with 0.1 s. Every figure here was measured with 5 s.
By arithmetic, 1 s adds about one sync to a batch: seven voters, two syncs a second, ten batches.

The five syncs over 21 are merges of small segments, the voters' probe of their disks, and new volumes.
After two failures every pack touches every disk, and the backlog shrinks by only a second in ten. A client that joined waiting batches would mend that.

**Zeros ahead** let `fdatasync` skip the inode. They saved an eighth of the writes on these young volumes, and would save more on old ones. But they wrote
60% more bytes, gain nothing for frames over 256 kB or on a file system that copies on write, and make a start search each extent's tail.
They also blind the fault harness, which takes a write over synced bytes for safe. No target needs them. `experiments/storage/zeros-ahead.patch` has them, with tests.

**Copies** need a third fewer syncs and were no quicker. They write twice the bytes, must be recoded, and survive two failures instead of three. Stripes stay.

## 90 MB/s, with index and catalog in memory

| | p99 |
|---|---|
| 0.4.0: a 9 MB batch is three packs, and 30 syncs | 4.99 s on a new cluster, then 1.13 |
| One pack, since a fragment under 3 MB isn't worth its sync | 0.59, 0.39 s |
| With all changes | 0.51, 0.58, 0.54, 0.43 s; on four cores 0.47, 0.61 |

So the target of 0.5 s is met in three runs of eight. A one-core gateway was 87% busy in 0.4.0, but four cores did no better, and what is left was not traced.
Copies still go as three packs, which [was quicker on an SSD](../decisions/live-run.md#latency).

## Stored bytes

The guess was copies, made while nodes were busy. It was mostly packs written twice: a load left each slow node as an append does, and under a load all are slow at times.

| | Writes moved | Stored |
|---|---|---|
| 0.4.0 | 563 | 1.78x |
| A load leaves no laggard, and a moment's silence doesn't bring copies | 310 | 1.64x |
| It starts with the patience of a fourth try | 28 | 1.47x |
| It also uses nodes that are silent for moments | 37; on four cores 0 | 1.47x; 1.45x |

The last was meant to even out the disks of one-core nodes, and did not: they still held 2.0 to 2.9 GB, since loads avoid nodes that lag. It opened 356 volumes, not 398.

## 20,000 scattered records

| | Reads that nodes made | Seconds | Limit |
|---|---|---|---|
| One node paused; shares from the least busy disks* | 41,894 | 35.4 | 18.2 |
| And shares unchecked* | 28,854 | 25.7 | |
| The same on a new load; two destroyed | 30,013; 40,881 | 22.2; 31.3 | 18.2; 26.7 |
| Healthy, with data slots dealt evenly | 20,515; 22,209 | 15.3; 16.0 | 11.1 |
| On four cores, where the load was even, and silence is weighed against the usual wait | 20,096 | 14.2 | |

*A scrub ran, and caches were dropped just as the fetch began. That stalls a one-core node for 2 s, and made 0.4.0 take 20.8 s when healthy; its earlier figures are 15 to 17 s, and 37 s with a pause.

With the least busy disks, all eleven made 3,419 to 3,981 reads. Its gain in time was not measured apart, nor was that of even data slots.
The healthy fetch misses 1.15x. Its busiest disk had 1,755 records, where the mean is 1,667. It also read about 170 blocks of mappings, one for each small extent,
which a running node would have cached. That is 12.8 s, and the client's start is about a second.

## 40 records beside a bulk fetch and ingest

A holder read them one by one, and two bulk reads slipped in before each. It now asks the kernel for up to 16 at once. Medians were 127, 138 and 147 ms, and
p99s 225, 323 and 212 ms, the last beside 90 MB/s. Alone they take 47 ms. The cap's 100 ms is most of the difference, so this stand-in can't show what the change gains.
0.4.0 had a median of 239 ms, in a run whose ingest fell behind. Only a bulk fetch that left the disks partly idle would meet 0.15 s here.

## A warm fetch

Three local clusters of twelve nodes took turns, ten times each, at a load average of 140. For 15,220 records the medians were 2.08 s with these changes, 2.09 s
without, and 1.98 s in 0.4.0. For 40 they were 23, 25 and 22 ms. Runs one after another had looked up to twice as slow as 0.4.0, while the machine's load fell.

## Repair

| | MB/s | |
|---|---|---|
| One core, with a scrub running | 50 | Cores 90% busy. A fifth of the reads were hedged |
| One core; a repair bears 2 s of lateness | 39 | 1% hedged. A few large volumes, so one heir had a quarter of the work |
| Four cores; two steps of each volume at once | 75 | One step at a time on each disk, which idled while that was checked |
| Three at a time on an idle disk, past the cache; eleven nodes | 71 | 150 operations a second, of 390 kB: the buffer's small pages lie scattered |
| **Into huge pages** | 154 | 145 MB/s on each disk, but for the first and last seconds of 14 |

The last two had the scrub turned down. One core was not measured again. 8,000 records took 12.4 s during a repair, where their reads alone take 8.2.

## Power cuts

Only etcd's order of syncs changed: its database now lags its log by up to 5 s. The local harness kills it, which loses just that, and
`test_commits_that_only_the_logs_hold_survive_a_power_cut` asserts the lag. Twelve real machines also lost power, and their unsynced writes, twice under ingest.
All 2,355 events and their records were there afterwards.

One etcd member ended with a Go stack trace during the first repair, and came back by itself. Its log was overwritten before it was read, and
no later run repeated it. So it is not known whether the longer interval had a part in it.

## Memory for incoming writes

While 233 machines of 4 GiB loaded onto disks of 25 MB/s, the kernel killed one node at 3.59 GB, where 1.0 to 1.5 was usual. No profile was taken, so the cause
is from reading the code. A write keeps 24 MiB under way to each holder, and nothing bounded their sum. A part whose writer had given up stayed in memory until it was synced, too.

| Option | |
|---|---|
| Stop reading the connection | Rejected on paper. Pings and searches share it. |
| Refuse in the holder | Rejected on paper. By then the part is in memory, as are all that are half received. |
| Ask for room first | Not tried. It would be fairer, but costs a round trip and doesn't bind 0.4.0. |
| **Refuse at a request's first frame, when its method holds an eighth of the memory** | Chosen. Nobody waits while holding room, so nodes can't deadlock. |

The writer sends a refused part again within the patience that it had before, since moving the whole write would add to the disks' work. A writer of 0.4.0 moves it.
Loads have their own method, so they can't take the live run's room; until `finalise` the two share one. It has not run on the 240 machines.

Five local nodes took 16 loads at once, with the room made small. The peak is that of a node that only held. One run each, on a busy machine; every load finished.

| Syncs delayed | Room | Peak | Writes moved | Seconds |
|---|---|---|---|---|
| That node's, by 1.5 s | Unbounded; 32 MiB | 249; 96 MB | 2; 9 | 21; 25 |
| All, by 0.4 s | Unbounded; 128 MiB; 32 MiB | 216; 158; 110 MB | 6; 4; 16 | 35; 23; 42 |

## Not done

- Fetching straight from the holders was not built. The busiest disk is at its cap during a cold fetch, so sparing the gateway could not shorten it.
- Rebalancing counts bytes, not data slots, and stops at 85% of the mean. So an uneven load stays uneven.
