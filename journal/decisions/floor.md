# Lowering the floor

**Problem.** A search that no skim holds reads, checks and tests all rows. A standard one cost 7 to 25 ns an entry for a target of 10, and a histogram or a ratio 4.5 to 5 for 3.
[bulk.md](bulk.md) had rejected `mmap` and resident codes by arithmetic alone.

[turns.py](../../experiments/floor/turns.py) starts each build in turn on one cluster of five nodes with 16 million entries, and takes the least of the nodes' CPU. Their answers must agree.
The Xeon's load was 35 to 200, and two runs of one build differed by up to a third. **Bytes and shares of a profile can be trusted. A gain within 15% of 1 is noise.**

## The roofline

| From the page cache, with CRC-32 | ns a byte |
|---|---|
| Into one buffer | 0.13 |
| Into 8 MB of buffers in turn | 0.20 |
| A scattered tile of 4 kB; through a node | 0.22; about 0.4 |

So the 8 to 24 bytes of a standard search need 1 to 3 ns. The copy was 11 to 31% of a node's profile, and picking values from tiles 4 to 15%. Little else had over 3%.
bulk.md found no difference between one buffer and 8 MB of them. Here there is one.

## What was built

| Change | By itself |
|---|---|
| Reads in order grow to 16 tiles, not 64. A page lasts 3 ms, and wasted half a read of each column | Low thresholds 26 to 21 bytes an entry; standard 15.2 to 14.3 |
| Each step of a page frees what lies before it, and reads into that memory again | 1.04 to 1.14 on seven searches of the balloon |
| A search with one role does so every 512 kB | 1.04 to 1.07 on a ratio, with the first change |
| A window's end is found in a stored tile by five vector comparisons, at any density | Its share on 73061 was about 12% with decoding and merging, and still is. **No gain shown**, but it is one way in place of two |
| Integer columns get screens, and so do skims | 1.7 on a standard search with a power of `hits`; none on four without |
| `vzeroupper` after ISA-L's CRC, which leaves the wide registers in use | One instruction after it had 3% of a profile of scattered reads, and now has none. It read as 1.04 to 1.18, with the next row |
| Picks fetch 64 values ahead | Up to a quarter in a probe of vector gathers from main memory. Not timed apart in a node |
| A histogram takes its values 512 at a time, counts few cells in four copies, and keeps to the edges once a value lay on one | 1.2 |
| A list of events sorts its entries once, not for each column. Floats are sampled before they are packed for the gateway | Rows 1.1 |
| The client seals a result 32,768 rows at a time | 63 to 115 ns a pair became 22, for the same checksum |

The stored format, a load and the disk are as they were.

## What was not

| Idea | Result |
|---|---|
| `mmap` in place of `pread`: [mmap.patch](../../experiments/floor/mmap.patch), which still copies | 0.97 to 1.05 on scans, 1.1 on single events and followers, 1.3 on events by number. Too little for a signal at each bad sector |
| Resident codes that only exclude; byte planes | Not built. A scattered tile costs twice one in order, so they gain only where over half of the tiles hold no candidate. The dearest search for single events has 10,286 results in 15,600 tiles |
| Bounds for each tile | Not built. A tile of a second has 3.6 crossing muons, and each common flag |
| Vector gathers for picks | 15% of the picks' time, since they wait for memory |
| A reader that holds 0.5 to 2 MB, whatever the step | 1.1 to 1.3 where a step fits. Where it does not, each role reads all again: up to four times the bytes |
| Steps of a quarter the length | 0.92 to 1.16 |
| Keeping long skims packed in the cache | Not built. Nearly twice the cache gained 0.9 to 1.2 on three detectors |
| jemalloc's `thp:always` | 0.8 to 1.2 on first askings, for 30 to 50 MB a node. A larger `tcache_max` gained nothing |
| An inner band that surely passes a dear part | Not built. A power is still a quarter of a Bi-Po search in a burst. But a correction by position needs bounds on the position too |

**A wrong guess** was that the evaluator was slow. Its kernels have about a tenth of a standard search.

## Where it stands

`a7c620f1` and its successors, beside the same with these changes taken out. Three starts of each, and each search once after a start, with `skims=False`. The drawn detectors are of a new seed, 3244724883.

| ns an entry: before; after | Standard | A ratio | A histogram |
|---|---|---|---|
| 315667 | 14.4; 11.5 | 3.4; 3.3 | 4.0; 2.7 |
| 928574 | 19.1; 15.3 | 3.7; 3.4 | 6.3; 3.8 |
| 372589 | 10.1; 9.1 | 4.4; 3.7 | 4.2; 3.4 |
| Balloon | 11.4; 9.5 | | |
| Modules | 10.8; 10.1 | | |
| Target | 10 | 3 | 3 |

With skims, off-time searches gained 1.0 to 1.2. No other kind moved beyond the noise: 0.84 to 1.17.

**Still missed:**

- Single events and muons' followers on 43535 gain 0.29 and 0.28 on their loops, at 24 million entries. These changes gave single events nothing, and followers about 1.1. Its muons come at 127 Hz and have no list, so each window reads a tile of `time` and one of `flags`. A follower's search that needs every tile can't cost less than two and a half loops.
- A row of a result costs 1.8 to 7 us on 43535, for a target of 0.3. Zstandard alone takes about that much, and a scattered member costs a read for each column.
- 1,000 events by number cost 20 to 26 ms there as a list, and 42 in the dearest wording, for a target of 10. Half is the kernel's.
- A cut flow cost 1.8 and 2.5 counts in two runs, for a target of 2. Nothing was changed for it.

These four are from `./dev bench detectors --seed 990813865 --detectors 43535 --entries 2.4e7 --nodes 5 --cores 4 --searches 5`.
