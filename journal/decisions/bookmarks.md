# A search's CPU, once its rows are chosen

**Problem.** Off-time searches took 16 to 35 ns an entry, for a limit of 3. [Bands](bands-by-rank.md) cut their bytes to a third, and at first left their CPU as it was: 518 ms against 521 on `harsh`.
Nine bands have nine times the directories, reads and seeks of one layer, and each page of 3 ms began with none of them.

## Method

The engine alone searched segments in a file, through the page cache and with checksums, and every count was checked against the compiled loop or the earlier build.
It had `harsh` at 60 million entries with 3.5 bytes of cache an entry, and four drawn detectors of seed 875968374 at 32 million with 7. Builds ran at the same time on four cores, and changed cores between turns.
A search's cost is the sum of each segment's least CPU time. The machine's load was 100 to 500, so **a gain within 10% of 1 on one kind is noise**. Means are geometric, over 11 to 22 kinds and detectors.

## What was built

| Change | By itself |
|---|---|
| A page leaves a **bookmark** for the next: its segments' chosen layers, open files, directories, memory, and what it had read ahead. Every layer forgets what the search has passed | 1.13 in the mean; 1.2 to 1.3 on searches of bands; a fifth fewer bytes on `harsh` |
| Any reads that follow each other double, up to 16 tiles. Two thresholds went | No gain shown in CPU, and up to a fifth more bytes for scattered windows |
| The cache keeps a long layer's chunks as they are stored | 1.05 in the mean, and 1.1 on the two worst detectors' standard searches, which read half to two thirds of the bytes. Keeping only those that shrink threefold gave 1.02 |
| Dense branches are merged by ranks in a bitmap, not sorted | The sort was 4% of a profile, and is 1%. The ranks take back half of that |
| A row is sought in a skim by its block's times first, and the last one is remembered | Ten scattered tiles became one or two. Not timed apart |
| The end of an empty window costs one comparison in a stored tile | Not timed apart |
| Only the first or last block of another node's layer is borrowed, if that will do | An eighth of the bytes of a chunk. Borrowing was about a tenth of a node's profile before bands. Not timed |
| A list that lacks a column of the role's cut is the last resort | The standard search on 414275: 52 ms to 28 |

A bookmark holds at most 8 MiB, counts on [the meter](the-meter.md), and ends with the call.
The largest gain was another: 0.9.0 had stopped deriving a limit on each member from one on the pair's midpoint. The four dearest of 16 searches had such a cut, and two of them became three times cheaper.

| Mean CPU of the engine, ms | Before | With bands | With all |
|---|---|---|---|
| `harsh`: off-time; shifts; standard | 521; 558; 12 | 518; 476; 13 | 336; 268; 12 |

On five whole nodes, at a load of about 100, one run of the analysts' mix on `harsh` needed 0.73 cores for five searches a second, and an off-time search 1.0 s and 0.39 GB for each 193 million entries.
On a quiet machine 0.9.0 had needed 1.42 cores, 2.5 s and 2 GB. **The targets of 0.4 cores and 0.5 s are missed.**
On segments that 0.9.0 had written, eight standard searches cost 19.4 ms against its 18.6 on 214850, and 18.6 against 20.3 on 708691.

## What was not

| Idea | Result |
|---|---|
| Pages of 60 to 90 ms | The bookmark's gain, but cheap searches would wait behind them |
| Steps of 5 or 20 ms in place of 1.2 | 0.93 and 0.88: their reads leave the core's cache |
| Fetching scattered values 128 ahead into the second-level cache | 1.4 to 2 in a probe of cold memory, and nothing in searches, where most lists are short or their values at hand |
| Vector gathers; permutes for dense picks | In that probe gathers were never quicker, and permutes 1.2 to 1.5 times only above a density of a quarter |
| jemalloc's `tcache_max` of 128 kB or 1 MB | Its share of 6.5% became 6.1%. Small blocks are most of it |
| jemalloc's `thp:always` | 1.08 once warm. But a fresh huge page cost 1.6 ns a byte here, against 0.74, and a new search touches fresh memory |
| Testing a member's flags only once it has a partner | Not built. By the count of values it would spare a tenth of the worst standard search |
| Vetoes on members before the join | [Already so](one-join.md). After them, the dearest searches judged 0.2 to 0.7 million pairs |

**A wrong guess** was that nodes cost two to four times their engine. Restarted nodes were scrubbing, and on a crowded machine a node's idle work was up to 5% of a core, for all the time that a search took.
Without the scrub, five nodes cost about 1.3 times their engine and 6 ms.

## What stands in the way

The profile is flat. Of an off-time search, picking values has 14%, the kernel's copy 9%, the allocator 7%, and nothing else over 4%. Vetoes are two fifths of it, since each window is sought in every band.

| ns a byte, read from the page cache and checked | 4 kB | 32 kB | 64 kB |
|---|---|---|---|
| `pread` | 0.58 | 0.19 to 0.23 | 0.15 to 0.19 |
| `mmap`, and a copy | 0.25 | 0.13 | 0.12 |
| `mmap`, in place | 0.22 | 0.10 | 0.07 |

Reading is 30 to 40% of a search of all rows, so the last line would gain about 1.25. But bytes could then change after their check, and a bad sector would be a signal.

Standard searches on the two worst detectors are bound by their skims of pairs, which have 7 and 25% of the rows. With room for all in the cache they cost 0.5 and 0.7 times as much.
