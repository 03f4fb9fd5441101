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
