# How long a write waits

In the load of 95 billion entries, writes moved 3,647 times and left 1 TB for the sweeper. That is 270 MB a move, or
three copies of a full segment: so nearly all were segments, one in seven of them. A write gave a node that missed a
ping 300 ms, and a part 3 s, whether it had 1 kB or 100 MB at stake. On a link of 70 MB/s, its own nine parts of 8 MiB
are a second's queue ahead of any ping.

| Option | |
|---|---|
| A longer fixed patience | Not tried. Every append that meets a paused node would pay it. |
| The mean time of recent parts | Rejected on paper. One slow disk raises it, and is then no longer left. |
| Four times the median of the last 31 parts, up to 5 s; and 0.5 s for each further 8 MiB | Chosen. The median follows only a cluster that is slow throughout. The size needs no history, so it covers the first write. |

An append on a healthy cluster still leaves a paused node after 300 ms. The price is that a full segment waits 5 to 6 s
for one, once: later writes avoid a node that is stalled.

Twelve nodes shared one link, capped by `tc` at 1.6 Gbit/s with a queue of 0.7 s, and took six uploads of 8.3 million
entries at once. One run each:

| | Writes moved | Index on the disks | Uploads begun again | Wall |
|---|---|---|---|---|
| Before | 158 | 22.9 GB | several | 72 s |
| After | 0 | 4.0 GB | none | 34 s |

The calls between nodes also changed from gRPC to Asio between the two, so the table does not say what each gave.

A load used to wrap the writer's eight tries in a loop of its own, which began again at 300 ms each time round. The
writer now takes the load's deadline and cancellation. The deadline runs from the first failure, since one patient try
can outlast 20 s.

## Tiny raw records

With records of 4 bytes, each batch made a pack and a commit: 30 for a segment at 8 MB a batch, and 7 at 32 MB.

| Option | |
|---|---|
| Join more batches | Tried earlier: 16 MB of rows raised the peak by 0.4 GB, since the rows wait twice. |
| Write each pack at once, and commit it with the segment | Rejected on paper. If its volume is sealed meanwhile, the records are gone and the addresses are wrong. |
| Keep the records beside the rows, and store them just before the segment | Chosen. |

It applies to records no larger than their 32-byte addresses, so it at most doubles what that column takes. A segment's
records are one commit, in packs of half a million. In the run above, with 8 MB batches, 472 packs became 95.

## The generator's gateway

By arithmetic the full-size load was bound by the network: 60 bytes an entry to a random gateway, and 78 on to the
holders, is 29 GB out of each machine, or seven of the 8.5 minutes at 70 MB/s. `corrow-sim --gateway` keeps the first
hop on the machine, and gives every node exactly one upload. That has not been timed on real machines.
