# Exact values by column (stored format 7)

## The problem

Formats 4 to 6 kept exact values in units: every column of 64 rows together. One small read gave a whole event, but a scan of one column read and parsed all of them.
A search that its codes could not decide fell to 110 to 150 ns an entry, and most of two engines existed to avoid that fall.

All figures are CPU time on a shared machine whose load average was between 40 and 600. Repeats of one probe differed by up to a half, so only large ratios mean much.
"Probe" is [experiments/columns/probe.cc](../../experiments/columns/probe.cc): one segment of 4 million rows with five selection columns and addresses, through `pread` and CRC-32, the best of five.
"Nodes" is five nodes with 20 million entries of the balloon detector, and 10 bytes of cache for each.

## Units against columns

The probe builds against either format. Units are in release 0.8.0.

| | Units | Columns | Units, 60 more floats | Columns, 60 more |
|---|---|---|---|---|
| Scan of one float column, ns a row | 17 | **0.7 to 0.8** | 92 | **0.8** |
| Scan of time, energy and flags | 28 | **2.0 to 2.6** | 103 | **2.9** |
| Bytes read for that | 27 | 8.1 | 268 | 8.1 |
| One row in 10,000, all columns, µs | **1.7** | 9.6 | **7** | 91 |
| The same, one column | 1.1 | 1.2 | 4 | 1.2 |
| One row in 100, all columns | 0.9 | 0.7 | | |
| Encoding, ns a row: bare; with sketch or skims | -; 158 to 238 | 24; 222 | -; 796 | 100; 672 |
| Bytes a row: bare; in all | -; 43.2 | 27.1; 39.9 | -; 346 | 272; 371 |
| The footer: bytes; µs to read and parse | 23,000; 4 | 24,000; 9 | 25,000; 5 | 42,000; 31 |

The wide segment's size is from before offsets were stored as gaps, and before the room of wide rows' skims was capped.

**Columns lose on scattered rows.** Through nodes, 1,000 events by number cost 46 to 50 ms against 19 to 22, where the aim was 10. About half of that is reading.
On a spinning disk each column is a seek. We took that loss: scans were the cliff, and a search's own rows come from skims, which hold every column.
A second copy by row would mend it, and double the index.

## The size of a tile

| Entries | One row in 10,000, all columns, µs | Scan of three columns, ns | A column's directory |
|---|---|---|---|
| 1,024 | 10.6 | 2.3 | 32 kB |
| 512 | 10.7 | 2.6 | 64 kB |
| 256 | 7.4 | 2.8 | 128 kB |

The guess was that a quarter of the bytes would cost a third as much. But most of a read is the system call and misses in the kernel's tables. Through nodes the copy is a sixth of a pick's time,
so 256 would gain 15% there and lose as much on scans. We kept 1,024.

A tile of no bytes stands for the column's usual value. So `run`, consecutive `event`s and absent addresses cost no read at all.

## What each later change gained

| Change | Before | After |
|---|---|---|
| An address's offset is stored less the end of the record before | 31.1 bytes a bare row; a scan of addresses 7.5 ns | 27.1; 4.8. A scattered address is then decoded with its whole tile, which did not show |
| On a node with several disks, cached bytes are read on the search's thread, with `RWF_NOWAIT` | Picks 255 ms; a search without skims 540 ms | 46; 200 |
| A load reads only the tiles of the rows that it wants, and only a column of one block is one piece | A shuffled reprocessing read 342 bytes an event, and more as runs grew | Under twice a short run's 123 |
| The reader of old segments holds 32 MB of blocks, not 16 blocks | A standard search read 132 bytes an entry, in 105 ns | 38, in 60 |

The second was a surprise, and no benchmark had shown it. A node with several disks hands each call to the disk's own threads, so that a hung disk can't hold a caller.
That is a change of thread and a copy for each read, and a row is now ten reads. A read that finds its bytes cached needs neither.
Newer kernels may start a read-ahead from such a call, which could wait for the file's metadata on a hung disk. That is the lot of every read on a node with one disk, and a late slice goes to a spare.

## Memory

Skims, segments of up to 65,536 rows and other nodes' segments are kept decoded, in chunks of 65,536 entries. A segment's index has a shortcut to each chunk.
A shortcut is good until the cache next takes something in, since only then does the order of use matter. So a search on a warm node takes the cache's lock once for each segment.

All rows of a local segment are never kept. They pass through in reads that double up to 256 kB, and plain floats are lent from the read's own buffer.

| Tried | Result |
|---|---|
| Reads of up to 512 kB | A histogram read 5.0 bytes an entry for a column of 4, since each page ends in the middle of a read. With 256 kB it reads 4.2 |
| Reads of 128 kB, with none held | The same within the noise, for one pass. Each role passes over the same rows, so a reader holds its last eight reads of a column |
| Huge pages for chunks | The first search after a start cost 52 to 55 ms against 56 to 81, and the next ones the same. Too near the noise for a system call on each chunk |
| Keeping all rows' chunks in free room | Not built. The kernel's copy is a fifth of the CPU of 30 standard searches, so it could gain that where memory is ample. It would make the second asking the dearest |

Thirty different standard searches cost 1.17 times as much on first asking as on the second. The very first after a start costs three to four times as much.
With no cache at all a standard search reads 5 bytes an entry, mostly one skim's chunks again for each page. Without skims it reads 19.

## Friends

A friend's column is joined once for each block of a layer, and kept by the names of the friend's parts. On 3 million rows, later searches cost 1.0 to 1.4 times what they do on a stored column.
The first costs up to 25 times as much, since it fetches the whole column from other nodes. A friend's position costs 3 times, since no skim of pairs knows its distances.

Parts were never rewritten before, so nodes kept a friend's segments for good. Conversion moves them, so a friend is now kept by its timeline.

## The upgrade

Until `finalise`, 0.8.0 must read what this release writes. Format 6 needs the coder, books and ticks: about 1,500 lines kept for one upgrade. Format 3 needs 30 lines on top of the codec that
replies between nodes use anyway, and 0.8.0 still reads it and converts it by itself. A friend's part is marked as format 6, or 0.8.0 would give it a sketch.

The price is paid while the upgrade lasts. This release reads no old sketch, so a standard search on old segments costs 60 ns an entry against 0.8.0's 1.3, and an event by number 2.4 ms against 0.02.
Reading single units through their table would mend the second, in about 20 lines. Conversion cost 2.3 µs a row of all nodes' CPU, idle work included.

A load cost 1.75 to 2.1 µs an entry against 0.8.0's 1.9 to 2.1, in runs that were minutes apart, and stored 63.8 bytes against 70.2. A sixth of it is the kernel's clearing of pages for the copies.
