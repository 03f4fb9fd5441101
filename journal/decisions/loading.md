# Loading in any order, in bounded memory

All figures are from five local nodes, with TLS and three synced copies, on 32 cores shared with other work. The
load average was 40 to 140, so CPU seconds say more than wall time.

## One change for a whole upload

Publishing each run by itself would leave half a file behind after an error, and could not move the edge between
two runs. So versions and segments are recorded under the load's random id, and one small change names them all.
Only that step competes with other loads. It is still one compare-and-swap for each dataset: 32 loads at once on
an overloaded machine timed out there, so the step now keeps trying while the catalog answers.

## Sorting

A run is sorted a segment's worth at a time, and stored at once as its final segments. The last sixteenth stays
behind for rows that come a little late. Only if the stored sequences overlap are they read back and merged. So
there is no spill format and no local temporary file, and the sorted case writes once.

20 million generated entries of 52 bytes, one run, from one Python client:

| Version | Sorted: wall, nodes' CPU | Shuffled: wall, nodes' CPU |
|---|---|---|
| One growing table for each run; `std::stable_sort` | 4.2 to 5.4 s, 12.7 to 16.6 s | 30.8 s, 54 s |
| Parts joined once; Highway's VQSort | 3.2 to 3.6 s, 12.2 to 14.4 s | 30.3 s, 52 s |
| A segment's pieces fetched together (load 135) | 6.6 to 6.9 s, 11.7 to 12.7 s | 12.8 s, 27 s |

The guess that sorting was the shuffled case's cost was wrong. The profile was spread over gRPC and the
scheduler: reading a segment back made one call for each column of each block.

Half of all samples in the sorted case are in the kernel, and page faults for large buffers lead. Huge pages
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 11.0 and 15.3 CPU seconds, which is no clear gain. A load without
raw records still fills and encodes 32 bytes of empty address for each row; "Memory" below removes it.

With the nodes and the client all on one core, the sorted load ran at 1.23 and 1.27 million entries a second,
and the gateway's memory peaked at 1.6 GB. On all cores it peaked at 2.4 GB. `./dev bench load --entries 4e7`, on 8
cores that other work shared, gave only 0.31 to 0.59 million a second for each core, against a target of 1.

## Many small runs

5,000 runs of 40 rows took 19.3 s and 39 CPU seconds with a transaction for each worker's objects, which collide
on their volumes' records. With one worker committing for all who wait, they took 7.8 to 8.5 s and 27 CPU seconds.
The load average also differed: 122 against 67 to 80.

## Duplicates and inherited records

A set of all event numbers is unbounded, so at first both questions were put to the stored segments whose range of
numbers holds one in question. With random numbers that is every segment, for every segment or live batch.

Now a load keeps each buffer's numbers as sorted, packed blocks, spills them to scratch objects, and at the end sorts
only the blocks that overlap. That also gives a dry run the whole check. The live run's node keeps the numbers in
memory. A Bloom filter was rejected on paper: at a thousand rows a batch, its false hits would send most batches to
the segments anyway. Hashed numbers, three columns, seven nodes, load 30 to 55:

| | Before | After |
|---|---|---|
| Load of 8, 16 and 32 million: nodes' CPU seconds | 3.1, 7.2, 18.7 | 1.8, 5.6, 7.8; and 1.6, 3.8, 9.2 |
| Append of 20,000 in the run's first, second and third million: median | 54, 98, 149 ms | 27, 30, 33 ms |

Looking the numbers up in the batch's own order, rather than sorted, gave 27, 39 and 48 ms.

Inherited records are looked for in the segments nearest in time first, which finds nearly all. An event that is new
can only be ruled out by reading everything, so that case is still quadratic. It would need an external join.

An event that one version drops and a later one brings back takes its record from the version that was most
recently current. The fault checker first assumed the highest version, which differs after a revert, and reported
222 violations on real machines. The checker was changed, and the rule is now in docs/loading.md.

## Memory

Two loads of 20 million entries each, through a gateway that was started on one core, at load 110 to 190. The peak
is the gateway's resident set. With 16-byte raw records, the first row would kill a machine of 4 GB.

| Version | With raw: peak, nodes' CPU | Without: peak, nodes' CPU |
|---|---|---|
| A window of segments for each load | 3.75 GB, 46 s | not measured |
| One budget for the node; rows freed once encoded; no empty addresses or widened positions | 2.09 GB, 43 s | 1.55 GB, 25 s |
| Large buffers mapped apart from the heaps; a worker's copies counted in the window of batches | 1.68 GB, 39 s | 1.42 GB, 22 s |

That gateway could use other cores once it had started. One that stayed on its core, with two loads of 12 million
with raw records, peaked at 2.3 GB, against a `load_bytes` of 1.5 GiB. The excess has not been traced; the allocator's
free lists and gRPC's buffers are not counted. Joining batches of up to 16 MB into one pack raised the first
gateway's peak to 2.2 GB, and a limit of 4 MB brought it back to 1.8.

Only segments on their way to the disks wait for the budget. They end without help from any load, so loads can't
deadlock on it, as they could if their own half-filled buffers drew on it too.

## One upload

12 million entries from Parquet through Python, five nodes, 32 cores at load 50 to 67, five loads each:

| Version | Sending | In all | Nodes' CPU |
|---|---|---|---|
| One thread encodes a segment | 0.9 to 1.3 s | 2.0 to 2.6 s | 8.6 to 9.8 s |
| Free threads share its columns and skims | 1.1 to 1.9 s | 1.5 to 2.5 s | 6.7 to 9.0 s |
| They also share the copy into the buffer | 1.0 to 2.0 s | 1.6 to 3.7 s | 6.1 to 8.2 s |

The segments' bytes are the same. Clearing pages was two thirds of the receiving thread's time, but sharing it showed
no gain through the noise, because the client was then the limit: glibc gave its send buffers back to the kernel.
Keeping them took sending from 1.2 to 1.8 s down to 0.8 to 1.1 s, and the whole load to 1.5 to 1.7 s. Batches of 1 MB
were slower than those of 3 or 8 MB. What remains is one TLS stream at about 700 MB/s, and half a microsecond of the
nodes' CPU for each entry, over a quarter of it in clearing and copying memory.

## Taking turns to publish

In `Scale.AHundredNodesLoadIntoOneDatasetAtOnce`, a hundred nodes in one process load at once, and each commit takes
1 ms. With random pauses after a conflict, 381 to 431 commits were refused, and it took 2.6 to 3.5 s. Waiting for the
loads whose versions were recorded earlier made that 10 to 13, and 1.9 to 2.1 s. The order comes from revisions that
every node already sees, so it needs no record and no leader. Under ThreadSanitizer, turns took longer than the 50 ms that a load
first waited for each, and 533 were refused, so it now waits 200 ms, which left 105. It has not been timed on real machines.

## Where a load's time went

Eight cores of a shared virtual machine, seven nodes. In a load of 8 million events from Parquet, a quarter of all
samples were in the encoder, and an eighth in clearing pages; on a one-core gateway, a third were in clearing pages.

**The encoder** gathered each column three times for its summaries, packed floats only to throw the result away, and
tested neighbours with a branch for each. As vector loops it gives the same bytes: a segment of 4 million rows went from
493-773 ms to 175-241 ms on one core, and its digest from 69-101 ms to 30-34 ms. Taking the summaries in separate
vector passes was dropped on paper, since three passes over memory cost nearly what the gathers did.

**Fresh pages** cost more than that. Touching 400 MB took 0.2 s in small pages. In huge pages it took 0.03 s, or 1.0 s
if the host had taken that memory back, and a load's buffer went from the one to the other at random. That, and not the
other work on the machine, was most of the spread in these timings.

| | One-core gateway, two loads of 14 million with 4-byte records: its CPU, its peak |
|---|---|
| Before | 8.2 to 10.3 s; 1,811, 1,925 and 2,656 MiB |
| Vector encoder; tiny records held | 8.1 s; 1,951 MiB |
| The load encodes a large buffer itself and fills it again; one arena for each core | 7.5 s; 1,435 MiB |
| Row and segment buffers pass from load to load for 5 s (chosen) | 6.0 to 6.6 s; 1,480, 1,484 and 1,553 MiB |

The excess over `load_bytes` was traced by logging `mallinfo2` ten times a second. Eight arenas on one core kept 300 to
750 MiB of free blocks, and each load filled a new buffer beside the one being stored. With batches of 32 MB the peak
was 2,542 MiB, and 2,089 at the third row: each batch is held four times over between the socket and the buffer.

Memory stayed after a load because the trim went by the allocator's count of free bytes, which does not change when
trimmed pages are used and freed again. It now goes by resident memory. After 64 million entries the fullest node kept
609 MiB, and now 209 to 243. What is left is probably the tops of the arenas, which `malloc_trim` does not reach.

Having idle cores fetch a buffer's next pages took a CSV load's median from 2.0 to 1.6 s, over eight loads each. For
Parquet it showed nothing (0.90 and 0.89 s), since its larger batches were already copied by several threads.

## Why Parquet, Arrow and CSV miss half their library's speed

Warm, `read_table` reads 8 million events in 0.09 s on all eight cores. A load of them costs 2.5 CPU seconds: 0.7 in the
client, 1.3 in the gateway and 0.5 in the holders. So even perfect overlap gives 0.31 s, where the target is 0.18. The
sum for CSV is 6.5 CPU seconds, or 0.8 s, against a target of 0.76.

Several streams for one upload were therefore not built at first. As a bound on what they could give, the file's two runs were
loaded at once through two gateways: 0.62 to 1.17 s, against 0.74 to 1.71 s for one upload.

The guess that a faster encoder would speed up one upload as much was wrong. It is bound by its stream, at about
1 GB/s, which now also waits while a segment is encoded, once 64 MB have queued. 80 million events took 5.2, 5.7 and
7.7 s, against 5.8, 6.9 and 11.1 s before, while the gateway's CPU fell from 19-21 s to 12-14 s.

## Lanes, and what still limits a load

Those sums assume that the client's cores also host the cluster. `./dev bench files` now also puts the nodes on 16 others.
It takes the library's better of two tries, and gives each load a new cluster. On a calmer machine the library read
Parquet at 90 million events a second instead of 19, so the ratios fell although loads are faster.

A trace of 6 million events in two runs took 740 ms: 260 receiving, 220 encoding two segments, 245 writing and syncing
the last one, and under 15 in commits. So the commits, one of the suspects, do not matter.

**Lanes** are further connections to the same gateway. The upload's own stream announces each batch, so the order,
the end marker, the receipt and the publication are untouched, and a lane holds one batch. Several gateways were rejected
on paper: they gain nothing for a file of one run, and need a publication across nodes. The node makes the key, because a
key from the client could arrive in a lane before its upload or after it, and the lane could not tell which. A link under
200 MB/s gets no lanes, nor does a node with under 4 cores; neither limit was tuned.

Seconds to load Parquet into a new cluster on 16 other cores, taken in turns: median (worst) of three to five.

| Nodes and streams, all with the new reader | 8 million, disk | 30 million, disk | 8 million, memory | 30 million, memory |
|---|---|---|---|---|
| Before | 0.85 (1.01) | 1.79 (1.98) | | 1.46 (1.50) |
| Encoding while the next buffer fills | 0.85 (0.97) | 1.64 (1.74) | | |
| That, and four lanes | 0.76 (0.96) | 1.31 (1.34) | 0.75 (0.79) | 1.21 (1.31) |
| That, without huge pages | 0.57 (0.71) | 1.29 (1.38) | 0.46 (0.51) | 0.98 (1.02) |
| Four lanes alone (chosen) | 0.65 (0.94) | 1.28 (1.29) | 0.48 (0.54) | 1.13 (1.26) |

The guess that the wait for the encoder had to go was wrong. A second buffer's fresh pages cost more than the overlap gave,
so it was left out until the disks kept up (below). Fetching pages 8 MB ahead instead of 2 gained nothing.
Lanes alone without huge pages took 0.59 s against 0.59 on disk, and 1.08 against 1.34 for 30 million in memory. This host takes
free huge pages back after two seconds, which a physical machine does not, so they stay.

In the benchmark, 60 million events from Parquet went from 20.5 (worst 19.5) to 25.8 (24.6) million a second with the nodes
apart, and from 15.5 (14.1) to 17.4 (13.9) on shared cores. Those were not taken in turns, and the machine was busier
for the old code. At 8 million, CSV did not change (5.5 and 5.4), and Arrow on shared cores measured worse (12.1 and 9.0);
loads of that size vary by a factor of two between clusters.

What was left then:

- **The end of a load.** The last segment's skims need all its rows, so its 50 to 110 ms of encoding and 200 to 250 ms of
  writing follow the last batch. For 8 million events the target is 0.17 s in all for Parquet, and 0.08 s for Arrow.
- **One gateway.** A table in memory loaded at 40 million events a second, or 2 GB/s, into warm nodes with their data in memory.
  The target needs 54 million for Parquet and 106 for Arrow. With new nodes and no disk, 60 million from Parquet reached
  27.6 (26.9), or 0.30x. Clearing fresh pages led the profile of a load to disk, with a quarter of all samples.
- **One disk for three copies.** It synced 1.5 to 2.5 GB/s from nine writers, which at 61 bytes an event is 24 to 41 million a second.

## Past the page cache

All on 32 otherwise idle cores of a virtual machine, whose host takes back free memory. A page that it has taken costs
2.5 CPU seconds a gigabyte to get again. The holders spent up to 6 s in the kernel on a load of 32 million events, and
0.6 s in their own code. Nine writers that sync each 8 MiB, with no Corrow code:

| Writes | GB/s | CPU seconds a GB |
|---|---|---|
| Through the cache, into pages just freed | 5.5 to 6.3 | 0.3 to 0.6 |
| Through the cache, 4 GB | 2.2 | 2.9 |
| Direct, from small pages | 2.4 to 3.6 | 0.07 |
| Direct, from one huge page | 6.8 to 9.2 | 0.04 |

So the third limit above was the cache, and not the disk. Allocating the file first, or syncing less often, gained
nothing.

What is not cached costs its first reader a trip to the disk. The low band was 84 to 86% of each segment, and few
searches read it, so the first five sixths of a fragment of 32 MiB or more are written directly. With 32 million events
from Parquet, two turns each:

| Written directly | Seconds | Holders in the kernel |
|---|---|---|
| Nothing (before) | 1.40, 1.45 | 1.4, 6.0 s |
| Two thirds | 1.31, 1.33 | 2.2, 2.6 s |
| All | 0.99, 1.11 | 0.7, 0.8 s |

Writing all directly would have made every first search wait for the skims and the high band. With five sixths, a first
count over the high band takes 3 to 4 ms, as before. One over the low band takes 53 to 80 ms instead of 9 to 16, and the
next ones 9 to 14.

**The encoder** now shares out 32 blocks of a column at a time, over all layers. Writing a segment's pieces went from
31-37 ms to 14-28 ms. Choosing the layers, at 30 to 50 ms on three threads, is now the longer half.

**Encoding while the next buffer fills** paid off once the holders were cheap: 1.15 and 1.16 s against 1.31 and 1.33. It
took about 400 MB more, and was [removed again](#the-end-of-a-load-is-the-disks). A queue of 128 MB instead gave 1.08 and 1.18 s
for Parquet and 0.95 and 0.98 s for Arrow, where the second buffer gave 0.82 and 0.98.

**Fresh pages** were fetched with `MADV_POPULATE_WRITE`, which holds the process's memory map, in tasks that queued
ahead of the encoder's. On cold memory a segment took 277 ms to encode instead of 90. Now several threads write to the
pages, and the load waits for them. CSV loads whose gateway spent 1.5 to 3.9 s in the kernel then all took 0.79 to 0.85
s.

**CSV** was cut into blocks by one thread that copied each twice, so the parsers kept four of eight cores busy. It now
reads into Arrow's buffers. Blocks of 4 MiB, ten at once, took a tenth less of the client's CPU than sixteen of 2 MiB.
Inferring the types takes under 40 ms, and there is no second pass. Parsing without quotes and missing values saved 8%
of the parse, which was not worth a third way to parse.

These gained nothing: eight lanes; parts of 2 or 4 MiB between nodes; a larger `M_TOP_PAD`; and converting each batch on
its lane's thread together with sending the three holders their parts in turns (Arrow 0.84 s against 0.90, on shared
cores 1.26 against 1.24, within the spread of four turns). Setting `cores = 16`, which gives a node all its network
threads although seven share the machine, gained 2 to 17% for 32 million events and nothing for 8 million.

## The ceiling

`./dev bench files` also times, with no Corrow code, Arrow Flight over TLS into a process that drops the batches, and
direct writes of as many bytes as the load stored. As shares of the library's speed, where the target is 0.5; nodes on
the client's cores, and then apart:

| | Events | TLS alone | The disk alone | Both, while the library reads |
|---|---|---|---|---|
| Parquet | 8 million | 0.87; 1.11 | 1.00; 0.96 | 0.68; 0.80 |
| | 60 million | 1.07; 1.70 | 0.97; 1.01 | 0.40; 0.47 |
| Arrow | 8 million | 0.38; 0.55 | 0.50; 0.46 | 0.40; 0.39 |
| | 60 million | 0.58; 0.91 | 0.59; 0.51 | 0.20; 0.21 |
| CSV | 8 million | 1.85; 2.56 | 2.01; 1.64 | 0.60; 0.71 |
| | 60 million | 2.69; 3.18 | 2.64; 1.87 | 0.68; 0.57 |

Arrow's target is beyond this machine at 8 million events. At 60 million the disk alone would need 85 to 98% of the time
allowed. The last column is no bound, since a reader that streams touches less memory: CSV loads reach it. For Parquet
and CSV nothing here proves the target out of reach. What stands in the way:

- **The end of a load** takes 0.2 to 0.3 s, even with most of the writing left out: 55 ms to encode the last segment,
  and the rest to send it to each holder over one connection. The two can't overlap, because every part of a fragment
  names its whole length. For 8 million events the target allows 0.16 s in all for Parquet, and 0.5 s for CSV, whose
  parsing takes 0.3 s.
- **CPU, on shared cores.** CSV costs the client 330 ns an event, the gateway 200 to 300 and the holders 90. The target
  allows 500 to 600.
- **One gateway** takes in about 50 million events a second. Several gateways for one load were not built: on one
  machine they would share the same cores, and leave the end as it is. On real machines they would lift the bound of one
  link.

## A lane that drops its packets

The client's pings ended such a lane within 5 s, but it could not tell the node, whose thread was waiting for that
lane's batch and not reading the upload's own stream. The node noticed after 20 s if it had bytes under way, and
otherwise only by its own ping, after 80 s. The client gave up at 60 s. The first test passed by luck, in 21 s; with a
pause before the drop, all four cases failed. A limit for every upload would have broken a client that announces a batch
long before it sends it, so the request sets one.

## The end of a load is the disk's

A trace of each step, for 8 million events and nodes on 16 other cores. Parquet: 45 ms to the first batch, 25 to open the
lanes, 165 of receiving, 35 to 55 to encode the last segment and 135 or more to store it. CSV: 40 to open the file, 60 to 70 until the
lanes run, 480 of parsing and sending on eight busy cores, 50 to 130 to encode and 230 to 250 to store.

The guess was that one connection to each holder bounds the storing. It is the disk. On this day three writers with no Corrow
code synced 3.6 GB/s, whether they allocated first, synced each part or only the last, or kept to whole pages. CSV's floats are doubles, so
its last run alone is 750 MB in three copies, or 0.21 s, and none of it can be written before the run has ended. Parquet's two segments take
0.135 s of the 0.18 that the target allows, and the first is not encoded before 0.2 s. So several connections, and parts sent as they are
encoded, were not built: they could save at most the 15 to 40 ms that writing the pieces takes.

| Change | Gain |
|---|---|
| The layers are chosen in ranges of 131,072 rows, on all free threads, and each thread copies its own pieces into the segment. The bytes are the same | A Parquet segment took 60 to 63 ms, and now 34 to 45; on cold memory still 55 |
| No second buffer of rows. With the faster encoder, its fresh pages again cost more than the overlap gives | CSV 1.04 s against 1.18; 32 million from Parquet 1.11 against 1.12 |

Seconds for 8 million events, the servers before and after in random order: median (worst) of four. The machine was slower than for the figures above.

| | Nodes on the same cores | Nodes on 16 others |
|---|---|---|
| Parquet | 0.86 (1.07), then 0.79 (0.91) | 0.63 (0.71), then 0.49 (0.64) |
| Arrow | 0.63 (0.72), then 0.54 (0.67) | 0.51 (0.60), then 0.50 (0.51) |
| CSV | 1.93 (2.18), then 1.81 (1.95) | 1.40 (1.49), then 1.27 (1.34) |

For 32 million from Parquet it was 1.26 against 1.11 s apart, and 1.82 against 1.82 on shared cores. There no step has over a twentieth of
the samples, except clearing fresh pages, with an eighth to a quarter.

The later servers in that table also had a TLS stream of our own, which made one system call for each frame instead of each record. It seemed
to halve the holders' kernel time, and one pair of fetches gave 2.2 and 3.1 GB/s. Timed alternately three times, it did not hold up: fetches gave 2.67, 2.24 and 2.13 GB/s
without it and 2.82, 2.24 and 2.17 with it, and loads of raw records were no quicker. So Asio's stream stays, and ours is
`experiments/gateway/tls-records-in-bulk.patch`.

**The gain in that table did not hold up either.** On a second machine that ran nothing else, the code before (`40d2155`) and after (`a77580e`) took
three turns each of `files --entries 6e6`. In millions of events a second:

| | Same cores: before | After | Apart: before | After |
|---|---|---|---|---|
| Parquet | 7.6, 6.5, 7.0 | 6.2, 8.2, 6.9 | 8.7, 7.5, 9.0 | 7.9, 9.6, 8.6 |
| Arrow | 9.4, 8.5, 9.0 | 8.9, 8.5, 8.6 | 10.2, 9.4, 9.4 | 9.8, 10.2, 9.9 |
| CSV | 3.8, 4.1, 4.2 | 4.3, 4.0, 4.3 | 5.1, 5.1, 5.7 | 5.5, 5.5, 4.9 |

So a whole load is no faster. The changes stay because they need one buffer less, and a segment is encoded sooner.

These gained nothing beyond the spread: parts of 2 or 4 MiB, although they spare the holders three quarters of their page faults; huge pages for the
parts; no huge pages at all; and a larger first window and larger frames in gRPC. A new cluster's connections and volumes cost about 20 ms, so nodes prepare nothing.

**The benchmark charges a CSV load 0.2 s that is the library's.** Arrow's allocator returns the memory of `read_csv`'s table to the kernel
at its next allocation, which is the load's first. Releasing it beforehand gave 0.78 to 0.90 s where the load otherwise took 1.0 to 1.1. It
also leaves the client's memory cold, which costs Parquet, so the benchmark was left as it is.

**What could still reach the target for CSV** is to store the low band while its rows arrive. Its pieces would no longer lie column after column,
and the floor would be chosen before the rows are known, so it changes the stored format.

## Who says what is cached

The holder took the first five sixths of any large fragment for the low band. Now the encoder says where that band ends, and the writer
sends the parts within it by a method of their own.
A repair knows no layout, so its copies now go through the cache.

## Details of 0.5.0, moved from the manual

### Recorded time

In an upload of several runs, an interval goes to the runs whose events it meets, and is cut at each one's first
event. An interval that lies wholly between two runs is refused, and so is a run that no interval meets. Events
outside the intervals are kept. Live time is refused for a search that would count them, and over a long
silence that no `live` has declared for these very events. A write is never refused for either.

A reprocessed run keeps what was declared for it, stretched at the ends to hold its new events, and cut back
from its saved neighbours, and from the events of those in the same upload. If its first and last events have moved about alike, by over ten mean gaps and out of what
was declared, that moves with them first.

### Memory

A load may have any size. The setting `load_bytes` is the memory for all of a node's loads together.

| Share | For |
|---|---|
| Two thirds | The loads' own buffers: a segment's rows, and some batches. This allows one load for each 768 MiB, and at most 16. A further one waits 5 s and is then sent to another node. |
| A third | Segments on their way to the disks. Loads wait their turn for it. |

That holds for batches of up to 8 MB, which the Python client and `corrow-sim` send. A node holds several copies of
each uploaded batch, so larger ones add to it: about 300 MB for each load that sends 32 MB at a time. So do
compaction and the allocator, which may keep 700 MB more. The memory goes back to the kernel within about 15 s of a load's end.

The setting `append_bytes`, 1 GiB by default, is the memory for all of a node's appends together. A batch counts as four times its columns,
one and a half times its raw records, and 128 bytes an event. An eighth as much again must be free, which leaves room for small batches
beside large ones. A batch that finds no room is sent to another node. One that would not fit alone is an input error: by
default, one of over three million events of 40 bytes.

### Event numbers

Event numbers that rise with time cost nothing to check. Others, such as hashes, are legal, and cost this:

| In | Cost |
|---|---|
| A load | One sort of the numbers. Beyond 32 MiB they go to scratch objects, even in a dry run, which are then reclaimed. |
| The live run | The writer's node reads the run once, and keeps 8 bytes an event in memory. Events beyond the first 67 million are read again for each batch. |
| A reprocessing without `raw` | The old version is read about once. But each segment that has a new event reads all of it. |

## Turns to publish, moved from the manual

Loads take turns to publish, in the order of the revisions of their `version/` records. That only saves refused
commits: a load goes ahead if the queue stands still. Scratch objects, which hold sorted event numbers, are staged
like any others, and no published run uses them. A dry run opens a staging only if it needs some.

## Details of 0.9.0, moved from docs/formats/datasets.md

| Step | One transaction | Needs |
|---|---|---|
| Store, many times | Commits synced objects, and lists them in `staged/`. The first makes `staging/` | `OPEN`, and not abandoned |
| Record, many times | Writes `version/` and `segment/`. The last makes `offer/`, if all runs would change | `OPEN` |
| Publish | Writes the change, head and receipt. Sets `PUBLISHED`, or erases the staging if there is nothing to reclaim | `OPEN`, no overlap, the expected old versions |
| Note | Commits the change's note, and raises `noted/` | |
| Abort | Sets `ABORTED` | `OPEN` |
| Reclaim, many times | Releases what no published run uses, and last erases `staging/` | Not `OPEN` |

The load with the earliest offer publishes and notes the later ones with its own, each as a change of its own. If the queue stands still, the next steps in, and erases the offers that it passes. Their loads offer again.

The load's node keeps raising a `heartbeat`. If that stands still for `abandon_after_seconds`, another node aborts the load.

An append is one transaction, which commits its objects and writes its segments and the `Version`. Batches that wait behind it on the same node may join it. A compaction is one too, and replaces consecutive segments by one.

### Removals

From level 7 a change may have a `time`, which counts only with `time_is_agreed`, and a `Removal`. One that deletes runs gives them version 0. One that only untags, expires or frees has no runs, and changes no snapshot id.
A tag writes the head of each dataset in which it holds something, so it can't commit beside an expiry.
A friend's tag holds what its `holds` list, what each `repeat` that counts in its snapshot names, and all up to `holds_until`. Only 0.8.0 set that. If 0.7.0 made the tagged snapshot, the tag also holds every snapshot up to the dataset's last without `time_is_agreed`.

| Step | One transaction | Needs |
|---|---|---|
| Expire | A change with the new `Expiry` | No tag holds what it adds |
| List, many times | A change with the packs that no kept version names, and last the versions. Writes `freeing/` | No late write awaits a review |
| Release, many times | Releases the packs. Releases and erases the versions' segments, and marks the versions `freed`. Last erases `freeing/` | The change has its note |
