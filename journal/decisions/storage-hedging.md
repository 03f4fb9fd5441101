# Reading past a slow node

A fetch touches every node, so one paused node holds up all of it. The aims: at most 1.25 times the time with a node
paused, 40 records in under 100 ms, and at most 1.05 times the bytes read.

## Measured

`experiments/storage/hedging.patch`, on the commit that added it, adds the other rules, chosen by the variable `HEDGING`.

    ./dev run python -m experiments.storage.measure --stored 10000 --set repair_delay_seconds=3600 fetch small

Seven local nodes, copies, 63 kB records in the page cache. The client does not use the troubled node as a gateway.
A stuttering node is paused for 20 ms in every 100. One run of each, on 32 shared cores at a load average of 78 to
147, so **differences in time of less than twofold mean nothing**; the bytes do.

| | None | After 10 ms | Unanswered ping only | Adaptive, and pings |
|---|---|---|---|---|
| 200,000 records, healthy: s, bytes read | 11.1, 1.000x | 15.9, 1.199x | 16.6, 1.000x | 16.4, 1.007x |
| A node stuttering | 12.4, 1.000x | 18.4, 1.337x | 14.0, 1.000x | 15.7, 1.009x |
| A node paused | 22.5, 1.008x | 12.6, 1.155x | 13.6, 1.000x | 10.5, 1.007x |
| 400 fetches of 40, healthy: p99, worst (ms) | 60, 97 | 31, 35 | 26, 51 | 27, 31 |
| A node stuttering | 51, 71 | 47, 56 | 37, 47 | 44, 48 |
| A node paused | 36, 3,521 | 49, 53 | 46, 619 | 42, 53 |

Without hedging, a paused node costs a call's timeout until the catalog marks it down; its p99 looks well only
because most of the 400 came after that. A fixed delay that suits 40 records fires all the time in a large fetch,
adding load just when there is too much. Pings alone waste nothing, but their patience grows on a busy machine, and
they can't see a hung disk. The adaptive rule covers both within a budget, and is the one in the product. These runs
show no gain from any rule against stutter.

## What was wrong at first

- The budget was a flat 2%. With Reed-Solomon, where a hedge costs six or seven times its bytes, 40 records past a
  paused node had a p99 of 89 ms. The guess was that barely late calls had spent the budget, so very late ones may
  now overdraw it by 8 MiB. The next run had 39 ms, but a worst of 228 ms, at twice the load.
- An earlier run read 1.054x when healthy. `hedged_bytes` was added to the output after it, and later runs showed
  more bytes read than nodes had hedged (1.025x against 0.3%): the client was racing gateways too.

## Where a large fetch spends its time

Not in storage. It ran at 0.7 GB/s, and the first guess was copies on the nodes. But `corrowd`'s own code was 2% of
the nodes' profile and checksums 1.4%; the rest was the kernel, gRPC, TLS and memory copies. The client was the limit:
it took a page fault for every page received, and gave up Python's lock for each record's checksum. With freed
memory kept and ISA-L's checksum, a trial reached 1.5, 2.05 and 2.07 GB/s (50,000 records, load average 72). The
runs above, at higher load, did not come near that.

## Details of 0.5.0, moved from the manual

A node reads from its own disk if it can, and otherwise makes one call to each holder. It asks another holder
as well, or rebuilds the range from seven other fragments, when:

- the holder fails, lacks the bytes, or leaves a ping unanswered;
- the call is late, as long as such reads stay under 2% of the
  bytes read;
- it is twice as late as that and 20 ms old, as long as they are no more than 8 MiB over that share; or
- it is four times as late, and half a second old.

A call for raw records is not late while its holder says that its disks are **merely busy**: they have reads to make, and
take under 40 ms for each.

Reads of 4 MiB or more, and the parts of a large fetch, keep their share apart from smaller ones. Later reads avoid a holder of copies that lags or is silent. Rebuilding
reads seven times the bytes, so they avoid a coded holder only if it lags by 0.5 s or is silent, and large reads only after a silence as long as their calls usually take, from 0.1 to 1 s. A repair bears with a late or silent holder for 2 s.
A rebuild takes its seven shares from the holders that owe this node the fewest reads. Only the record is checked, against its address. If that fails, the shares are read again
with their block checksums, which cost a seek each.
A small read fails with "try again" once all who could answer it have been silent for 0.5 s, since the reader may be the one that is cut off.

A holder reads a call's ranges in the order of each extent, and those within 32 KiB of each other as one. Each disk has a queue:

| Work | Waits for |
|---|---|
| Writes, searches and small fetches | Nothing. Up to 16 reads of a small fetch go to the disk at once |
| Large fetches | Small fetches, and each other: two go at a time |
| Repair, scrubbing and recoding, in steps of 4 MiB that pass the kernel's cache by | Small fetches, and each other: three go at a time. While the disk has other work one does, and then rests for as long as it took. |
