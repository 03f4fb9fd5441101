# Appending and compaction

## One transaction for a batch

An append stores its packs in parallel, then its segment, and commits them with the run's record in one
transaction. That record holds the writer and the watermark, so its guard gives fencing, closing and exactly-once
together. A try that finds the watermark moved starts again as a resend. It compares digests of the saved rows in
its stretch of time, so nothing is kept for each batch, and compaction or another batching makes no difference.

## Latency

`./dev bench ingest --seconds 15` on 32 shared cores. The writer sends one batch at a time, every 100 ms, so a
batch that takes longer than that builds a backlog, which these figures include.

| Load average | 90 MB/s: median, p99 | 100 kHz for 10 s: p99, caught up after |
|---|---|---|
| 76 | 479 ms, 1,084 ms | 123 ms, 0 s |
| 140 | 2,816 ms, 3,772 ms | 5,784 ms, 6.5 s |
| 91 | 126 ms, 369 ms | 733 ms, 0.9 s |

All three miss the target of 250 ms, and none refused a batch. Without the backlog, one 9 MB append took 52 to 130
ms at the median. The largest item in its profile, 19%, was the kernel clearing fresh pages on the holders.

Splitting such a batch into 2 MB packs instead of 8 MB was tried, alternately, three times each. Medians were 91, 48
and 57 ms against 58, 76 and 52 ms. That showed no gain, but the noise was as large as any gain could be. Changing the
size from one append to the next, 50 times each, on seven nodes at load 33 to 35, settled it:

| Pack | Median, two runs | 90th percentile |
|---|---|---|
| 8 MB | 92, 97 ms | 113, 119 ms |
| 3 MB | 59, 61 ms | 77, 91 ms |
| 1.2 MB | 57, 58 ms | 70, 74 ms |

Smaller packs make more files and more padding, so a batch goes as three, of at least 3 MB. The benchmark then gave a
median of 58 ms and a p99 of 122 ms at load 41, where it had given 80 and 289 ms at load 49.

## Compaction without a leader

Each append names its own node as the run's compactor, so the job follows the writer away from a dead gateway. A
merge is guarded by the segments that it replaces, so two compactors only waste work.

In a live run, at least 8 segments are merged, and only into one at least 3 times the largest of them. Fixed size
tiers were not used, because one burst among small batches breaks up a tier's stretch. A test appends 100,000
uneven batches, and holds the count to 32 beyond two for each full segment, and the rewriting to 10 times.

A closed run's job has no writer to follow. Other nodes claim it once it has stood for `abandon_after_seconds`.

## Several batches at once

On a slow network a writer fell 37 s behind in a minute. The protocol had `after`, but Python had no way to use it. And
a gateway waited for the batch before *first*, and stored its packs and segment afterwards, so even a client that did
use it overlapped only its own hop. Now a batch that has to wait is stored meanwhile, and only its commit waits.

`LiveRun.submit` keeps up to 8 in flight. It takes the first free one of the client's nodes, so a writer that keeps up
stays with one node and one compactor, and one that falls behind spreads its bytes over several links.

Two traps turned up in the design. A batch whose `until` is too early fails without holding back the next, whose
`after` is already reached: that would have left a hole marked as recorded. So such a batch is waited for. And Arrow
shares a NumPy array's memory, which a DAQ fills again at once, so `submit` copies.

`ingest --seconds 10 --megabytes 63 --cores 8`, with each `fsync` made to take 40 ms, at load 210 to 260, two runs each:

| | Median delay | p99 | Caught up after the burst |
|---|---|---|---|
| `append` | 5,126 and 5,008 ms, still growing | 10,392 and 9,375 ms | 18 and 16 s |
| `submit` | 195 and 192 ms | 907 and 643 ms | never behind |

## Outages

A resumed writer's first batch started at the old watermark, so 20 s of data had 3,010 s of live time. Demanding `since` would stop
a restarted writer that follows the manual. Always starting at the first event would put a gap in a run that missed nothing. So the batch starts at the watermark
only if its first event follows within ten mean gaps. Either wrong guess costs about ten events' worth of time. A hole inside a batch, or between
two batches of one writer, is still the writer's to declare.

## Gaps in the catalog

Each commit rewrote all of the run's intervals: 600 MB of history after 7,500 batches with dead time. A key for each interval would be constant too,
but every node holds every key. Pages of 16 keep a commit under 1,500 bytes, and etcd's file at 2.6 MB after 3,000 such batches.

## Memory

A batch's size is known only when it has arrived, so appends that waited for memory could wait for each other. They are refused and
retried. With `append_bytes` at 1 GiB, the peak of the node that took them grew by:

| Batches at once | Counted for each | Growth |
|---|---|---|
| One of 3 million shuffled events, 114 MiB | 822 MiB | 752 MiB |
| Six of those | | 1,266 MiB |
| Five of 188 MiB of raw records | 283 MiB | 1,384 MiB |

The excess was not traced. It includes the allocator's, and the node's part as a holder.
