# Extents, recoding, and reads that respect a disk

A live run made 1.08 million files an hour, and a start listed them all. Nothing here ran on a spinning disk. Every time
is from twelve local nodes on a machine with a load average of 55 to 200, so counts are sound and times are rough.

## Where a fragment lies

| Option | For | Against |
|---|---|---|
| An object's number is its first block, the same in every slot; the catalog has the committed length | No index anywhere | Old addresses need a table anyway, on which all slots must agree. Short fragments must be padded, or told from lost ones. Stranding, write-offs and release would count blocks |
| The address carries the position | No index for a fetch | The same table for old addresses, and repair must walk the frames |
| A fixed stride in a sparse file | Old numbers work as they are | Files of 4 TB that no tool copies well, and no order on the disk |
| **Each disk appends frames in its own order, and keeps a table** | The catalog, the calls and every rule about seals stay as they were. Migration is local: an old file is a frame | 8 bytes of memory a fragment, 0.5 GB for 29 TB. A start needs a summary of its own |

Only the last was built; the others were rejected on paper. It is the only one that lets the old write and repair paths go.
So the catalog holds no committed length. It holds the committed numbers, as before, and a start compares those with the
summary, which counts only while the files' lengths match it.

The table is not synced with a write, so a write is one sync where it was two and a rename. A row is added only after that
sync. What the table lacks is searched for, from the disk and not the cache, since a failed sync leaves its bytes in the cache.
A deletion does sync the table, because a restored catalog may want an object that was released.

After 200 batches, 1.80 GB: 600 packs in 240 files, where there would have been 6,000, and 1.48 times the bytes on disk.
A start with 50,000 sparse files and cached inodes took 0.42 s.

A warm fetch of 15,220 records on twelve nodes took 1.27 to 1.51 s, and 4.3 to 4.8 s of the nodes' processor time. A build with
one file a fragment, run beside it, took 1.17 to 1.53 s, and 4.8 to 5.1 s. Five turns each.

## A stripe for each batch, or copies that are recoded

Both are in the product, since a small cluster and one with nodes away must write copies. The question is which a healthy
large one should use. The first two rows are from [storage-coding.md](storage-coding.md), and the rest is arithmetic.

| At 90 MB/s | A stripe for each pack | Copies, recoded later |
|---|---|---|
| Acknowledgement, median and worst | 50 and 73 ms | 91 and 118 ms |
| Bytes stored, 7+3 | 1.45 to 1.48 | 3 at first; then 1.43 |
| Disk traffic for each byte | 1.48 written | 4.43 written and 1 read |
| On each of twelve disks | 11 MB/s | 41 MB/s |
| Syncs a second on each of twelve disks, at 30 packs a second | 25 | 8 |
| Reads for a record | 1 | 1.015, and the map |

Stripes stay the way to write. Copies would win only where syncs run out before bandwidth does, and fewer, larger packs are the
cheaper cure for that.

Recoding in place, with each object cut in seven, would make a reader look up every object's length, and put one record in
nine across two disks. So the objects are laid end to end and written as ordinary packs, and the old record moves to another key.
Repair, sweeping and the status then need to know nothing of it. Clearing the slots under the same key was the first plan; a repair
under way would have indexed a slot that was gone.

The map is stored like a segment, in four copies, and is as safe as the stripes. A write-off of one stripe
counts every pack of the volume as lost in `losses()`, though the others can still be fetched.

## Busy is not slow

`experiments/extents/busy_disks.py`: each node's reads take turns, 6 ms each, after the nodes have learnt that reads are quick.
10,000 scattered records need about 6 s. Bytes read are against those asked for. One run each.

| | One client | Twenty |
|---|---|---|
| A late call asks its holder whether the disk is busy | 9.5 s, 1.20 | 10.3 s, 1.36 |
| And the client is told, and marks its large fetch | 42.6 s, 2.88; again 16.8 s, 1.57 | 19.7 s, 1.81; again 47.7 s, 3.43 |
| One question for each holder, after 50 ms; silence is weighed against the wait | 7.9 s, 1.00 | 8.1 s, 1.04 |

The load average rose from 57 to 198 over these runs, which is most of why the second row is worse than the first. The guess was
hedging. Counters showed 12 MB rebuilt, but 18,721 records read for 11,600: once long waits were usual, no call was late, so none asked,
and the client raced a second gateway. With twenty clients a missed ping also hedged every call that had queued for that node.

Forty records took a median of 98 ms alone, and 126 ms beside the one client (worst of 23: 267 ms). Beside the twenty they took 1.6 s,
but those shared their Python process; that was not taken apart.

## Not done

- Repair's share of a disk's sequential speed is not measured. Its steps don't overlap reading and writing, except among its four workers.
- An extent's reserved tail, up to a 64th of it, is never given back.
- A recoding that is cut short starts its volume again.

## Details of 0.5.0, moved from the manual

The extent alone is enough. The other two files only save time, and whatever is lost of them is found again:

| File | Holds | Without it |
|---|---|---|
| Table | 16 bytes for each frame, added once the frame is synced: object, first block, `L`, and a checksum of the fragment's name and those last two. Object 2³² − 1 marks blocks that hold nothing, and has their count for `L`. A later row for an object replaces an earlier one. | The node searches the blocks that no row covers. A frame found there counts only if all its checksums match. |
| Summary | A checksum, and how far the scrub has come (24 bytes). Then for each extent: volume (8), fragment (4), number of bounds (4), the sizes of extent, table and frames (8 each), and the bounds of its ranges of objects (4 each). It is replaced every 30 s. | The node reads every table. |

A start lists the folder, and reads only the tables of extents whose sizes differ from the summary. A frame that reaches beyond the end of its extent is lost.
Any other table is read at its first use, and stays in memory, so that a record takes one read.

Formats 1 and 2 have each frame in a file `VOLUME/OBJECT.FRAGMENT`. A starting node moves those into extents, 64 MiB at a time, and
deletes each file once its bytes are synced. It may be stopped at any point.

### Projections

The next table is for three years, with twelve disks of 150 MB and 150 operations a second in each machine. It was not run either.

| | | From |
|---|---|---|
| Files on a machine | 3,700 | Two for each extent. A volume ends at 256 GiB or 65,536 packs; each node restarts monthly |
| Memory for the extents' tables | 0.25 GB a machine | 8 bytes a fragment, with packs of 6 MB |
| Reads at a start | For each disk: one folder, one summary, and the tables of its open extents | |
| More after a power cut | What was written in the last half minute | The kernel writes tables back that often |
| A pass of the scrub | 40 hours | 2.4 TB a disk at 16 MiB/s |
| Repair of a lost disk | 10 to 20 minutes | About 100 extents of up to 28 GB go to different machines, each as one stream |
| Repair of a lost machine | 20 to 40 minutes | Each other machine writes 100 GB and reads 700 GB, at 10 Gbit/s and in half of its disks' time |
| Cold fetches | 150 records a second from each disk | One seek each |

Each gateway that writes raw records opens up to twelve volumes, and leaves them after a day without writes. So many small
loads through many gateways make more files than that.

## A start with many files, moved from the manual

On one machine, a node with 50,000 sparse files, whose inodes were cached, served 0.4 s after its start (`./dev bench extents`).
