# The server's allocator

## The problem

Listing the slowest searches of a quiet phase showed them all at one instant, about five seconds after the history was loaded,
and 54 to 189 ms long. A node then called `malloc_trim`, to give the load's memory back for the page cache. Timed on seven nodes,
that call took 27 to 223 ms, and it holds each arena's lock meanwhile. Hedging can't go round a search's own gateway.

It also came back every five seconds for good, at 1 to 32 ms, because what it could not return stayed above its threshold.

## Options

| | Outcome |
|---|---|
| Trim only after a load | On paper: one stall for each load remains. Never trimming leaves up to 0.9 GB idle, on machines of 4 |
| gperftools' tcmalloc | No stall, and the best searches in one turn, but it was not asked to return any memory. As far as we know it returns a whole span under one lock, so the stall would come back; not tried |
| mimalloc | conda-forge's build does not replace `malloc` |
| jemalloc, with its background thread (chosen) | Returns memory over ten seconds, and needs no code of ours for it |

jemalloc's settings, in million entries a second for each core of `./dev bench load`, one turn each:

| | Generated | Parquet | |
|---|---|---|---|
| The C library, two turns | 2.8, 3.0 | 2.4, 2.6 | |
| 16 arenas; blocks over 8 MB returned at once | 2.0 | 2.1 | |
| 4 arenas; all blocks kept | 2.3 | 2.4 | 31 one-core machines peaked at 1.8 to 2.8 GB in a load of 32 MB batches |
| 4 arenas; huge pages for everything | 2.4 | 2.5 | Not taken: a huge page's fault can take milliseconds in a virtual machine |

The choice is four arenas, or one for each core if that is fewer, and blocks of 32 MB returned at once, as the C library did.

## What it gains and costs

The C library ([a patch](../../experiments/allocator/glibc.patch) on `40d2155`) and jemalloc in turn, on 100 million entries, in milliseconds. The first two
rows are of the three pairs of runs that kept all blocks, and the rest of three with the chosen settings.

| | C library | jemalloc |
|---|---|---|
| p99 of the standard search in traffic, in the 8 s after a load | 53, 68, 42 | 18, 24, 31 |
| Off-time search, just after a load | 25, 27, 26 | 35, 38, 34 |
| That p99, chosen settings | 44, 32, 25 | 20, 27, 30 |
| Search with vetoes: median | 4.2, 4.1, 3.1 | 2.9, 3.0, 3.8 |
| Its worst of 21 | 6.2, 7.1, 3.5 | 3.4, 3.6, 4.2 |
| Off-time search | 23, 29, 30 | 26, 26, 32 |
| Search with skims off | 14, 16, 17 | 15, 16, 17 |

So it is better in five pairs of six for the p99, and worse in one. In the next 8 s of the first three pairs the p99s were 58, 44 and 36
against 27, 71 and 35, which shows no gain. On forty machines the quiet p99 did not change either. What it removes is the stall after a load.
Generated loads are about a tenth slower (2.5 and 2.6 against 2.8 and 2.9), and those from Parquet between 12% slower and 5% faster. `files` gave
34 million events a second from Parquet, against 40 an hour before with the C library, but the library and the disk were slower then too.

## Wrong guesses

- A trace of a flood showed threads waiting up to 120 ms for the C library's locks, so the allocator was expected to cure
  the flood. It did little: under a flood the median was 12 to 15 ms with each of the three. [A lane](gateway-speed.md#a-lane-for-floods) brought it to 7.
- mimalloc seemed to halve the p99 in its first turn. It was not in use at all, so that was the noise between two runs of one program.
- jemalloc crashed at the first connection, in two versions, and a mismatched `delete` of ours was suspected. There was none. That
  build exports no `aligned_alloc`, so Asio's blocks came from the C library and went back to jemalloc. `corrowd` now defines it.

## The one-core peak, measured again

A gateway that stays on one core takes two loads of 14 million entries with 4-byte records, against a `load_bytes` of 1.5 GiB. Other work shared the machine. In MiB:

| | Batches of 8 MB | Of 32 MB |
|---|---|---|
| The C library, [earlier](loading.md#where-a-loads-time-went) | 1,480 to 1,553 | 2,089 |
| Four arenas | 1,898 to 2,681, median 2,269 of nine | 2,562 to 2,784 |
| The same, after the [last changes to loading](loading.md#the-end-of-a-load-is-the-disks) | 1,769 to 2,481, median 2,233 of nine | 2,533 to 2,985 |
| No more arenas than cores (chosen) | 1,512 to 2,226, median 1,620 of eight | 2,015 to 2,920 |

So jemalloc raised the peak by about 700 MiB, since each arena keeps its own freed memory. Returning it after 1 s gave 1,638 and 1,657 with four arenas.
With five nodes on a core each, a flooded search's p99 was 23 and 36 ms with four arenas, and 27 and 30 with one.
