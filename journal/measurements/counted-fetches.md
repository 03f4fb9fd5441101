# Fetches, by counts and on disks that seek

One machine can't be twelve disks, but it can count. And the cap of [the earlier runs](raw-limits.md) let fifteen reads through at once, as no disk does.
So `experiments/storage/seeks.py` gives each of twelve local nodes a modelled disk: a queue in which a read takes 6.67 ms, a sync three times that, and a megabyte as long as a read.
It has no cache, no file system's own reads and no scrub. 25,000 records of 63 kB were stored, and the load average was 85 to 120.

## Tiny records

A record of 4 bytes has 13 more in its pack's table. All of that lay in the first fragment, and each of three parity fragments is as long as the longest: 57 bytes.

| Option | |
|---|---|
| Compress the table | Rejected on paper. A checksum and a time are 7 bytes that don't compress, so 32 in all |
| Give the first fragment no records | It had none |
| **Cut the table into a piece for each data fragment** | 17 x 10 / 7 = 24.3. The test finds under 25 |

A restore then needs all seven pieces, or a rebuild, which it already had for a missing first fragment. Beyond three lost fragments the label is gone even if the first is left.
So only a table that outgrows its share by a block is spread. Packs of ordinary records have the same bytes as before.

## Neighbours

A holder already read neighbours as one. But for a small fetch it had first asked the kernel for each record apart, so the device saw two requests. Both now use the same grouping.
Records with over 32 kB between them are still two reads, as are those that fall into different fragments or requests. Bridging a whole record would read 1.5 times the bytes.

## Bytes at the device

From the nodes' `read_bytes`, with 20,000 records stored. Whole pages alone make 1.065 times.

| | 4,000 records | Another 4,000 | Twenty fetches of 40 |
|---|---|---|---|
| Before | 1.25 | 1.19 | 1.11 |
| `POSIX_FADV_RANDOM` | 1.07 | 1.06 | 1.11 |

The guess was that a file which is opened for one read gets no readahead. But the kernel also reads ahead when the pages before are cached.
The last column is of only 50 MB, and includes five seconds of label checks and one reading of the index. It was not taken apart.

## 20,000 scattered records

| | Seconds | Times the limit | The busiest disk's share |
|---|---|---|---|
| Through gateways, six turns | 12.6, 13.3, 12.4, 12.4; with a tick of 10 ms 12.5, 12.0 | 1.13, 1.20, 1.11, 1.12; 1.13, 1.08 | 1.07 to 1.09 |
| One node paused | 18.4 | 1.01 of its own | |
| Straight from the holders | 17.9 | 1.61 | 1.08 |

So what is lost is mostly the placement's. Nothing was changed for this: the earlier 1.44 had one-core nodes, the client's start and cold file systems in it.

The nodes used 23 s of processor time for a fetch that costs 7 s when warm. The guess was that waiting threads wake every 2 ms. A tick of 10 ms gave 21.6 and 22.9 s, and was dropped. The rest was not traced.

## 40 records beside a bulk fetch and ingest

| Ingest | Median; worst of 32 | Its own acknowledgements: median; worst of 80 |
|---|---|---|
| 6 MB/s | 85; 113 ms | 80; 131 ms |
| 90 MB/s | 89; 139 ms | 172; 273 ms |

## Straight from the holders

The experiment sends each record's request to the node that holds it, and doesn't even put the records in order. Warm, three turns each:

| | Seconds | Nodes' processor seconds |
|---|---|---|
| Through gateways | 4.4, 3.7, 3.3 | 7.7, 7.0, 6.5 |
| Straight | 6.8, 5.3, 6.1 | 6.7, 5.5, 5.8 |

It spares the nodes a seventh, and a hop. It was slower, probably since it is twelve of today's fetches in one interpreter, and a client built for it might not be.
But on seeking disks gateways are within 5% of the busiest disk in most turns, so there is little to win. The client would need the placement, a connection to every machine, and a gateway anyway for rebuilds. Gateways stay.
