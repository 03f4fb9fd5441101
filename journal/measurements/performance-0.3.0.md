# Performance of 0.3.0 on one machine

These were measured on the default detector, with the fixed skims that [shortlists](../decisions/shortlists.md) replaced.
[docs/performance.md](../../docs/performance.md) has the current figures.

[Benchmarks](../../docs/benchmarks.md) has the method; each row names the arguments of `./dev bench` that repeat it. Every
answer was checked. A figure is the median of its turns, with the worst in brackets. The code is that of commit
`a77580e`, unless a figure names another.

The machine is a virtual one with 32 AMD EPYC cores and 125 GB, on a host with other tenants. Its speed varies by up to
a factor of two from day to day. It holds seven nodes and the Python clients, with TLS. The nodes' data is in memory
(`TMPDIR=/dev/shm`) except in the rows marked *disk*. Searches on 8 cores ran while fault tests had 16 others, which
slows both Corrow and its peers by up to a half. The other benchmarks ran alone.

## Searches, on 8 cores

Times are in milliseconds, to count the pairs. The peers have the events in memory. The gain is over the faster of
DuckDB and Polars in each turn. Five turns, or three for `loose`.
`search --entries N --searches NAME --rivals duckdb polars loop`

| Search | Entries | Corrow | Polars | DuckDB | C++ loop | Gain | Target |
|---|---|---|---|---|---|---|---|
| `standard` † | 300 M | 3.9 (6.4) | 799 | 1,664 | 158 | **203x** (152x) | 50x: met |
| `vetoed` † | 300 M | 4.9 (7.7) | 1,015 | 2,232 | | 216x (123x) | |
| `loose`, at `460dbea` | 48 M | 4.6 (5.2) | 4,465 | 2,734 | 73 | 597x (529x) | 50x: met at this size |
| `off-time` | 300 M | 105 (109) | 2,260 | 4,751 | 522 | 22x (20x) | 10x: met |
| `no-skims` | 300 M | 45 (50) | 894 | 1,792 | 170 | 20x (19x); the loop 3.6x (3.0x) | 5x, and 2x the loop: met |
| `far`: just outside a skim in distance | 300 M | 52 (66) | 1,071 | 2,080 | 183 | 21x (16x) | |
| `late`: in time | 100 M | 21 (21) | 226 | 559 | 61 | 11x (9.4x) | |
| `late-and-low` †: in time and energy | 100 M | 45 (67) | 389 | 1,109 | 55 | 8.6x (5.9x) | |
| `standard`, `--dirt 5`, at `460dbea` | 74 M | 3.9 (4.1) | 375 | 553 | 26 | 94x (80x) | |
| `vetoed`, the same | 74 M | 4.6 (5.1) | 256 | 555 | | 55x (50x) | |

- † At `9ad1a91`, on a second machine of the same kind that ran nothing else: the median of three runs, and their worst turn. The peers
  are about 30% slower there on 300 million entries, which raises those gains.
- Any search takes about 3 ms, even `explain` on one run, so the gain is smaller on less data: 21x on 15 million dirty entries.
- `loose` is not shown at 300 million entries. By projection the peers need 160 GB for it, and a run with DuckDB alone
  was stopped unfinished after 260 s.
- `late-and-low` is the worst case, since no skim serves it. Its row is of a repeated search, with room to spare in the cache. The first
  takes 217 ms (225), and later ones without that room 193 ms (240). That is only twice as fast as the peers.

### The files in examples/

Milliseconds to return the rows from 300 million entries, *disk*. For the one cold turn the nodes restart with none of
their data in the page cache; the host's own cache can't be emptied. The peers stay warm, and Polars was always the
faster. The target, never slower than it, is met. `examples --entries 3e8 --turns 2`

| | Warm | Gain | Cold | Gain |
|---|---|---|---|---|
| `accidentals` | 68 (72) | 25x (24x) | 487 | 3.6x |
| `daya-bay-gd` | 7.1 (9.1) | 71x (48x) | 19 | 34x |
| `daya-bay-h` | 5.9 (6.2) | 112x (100x) | 17 | 37x |
| `juno-2022` | 6.5 (7.7) | 192x (144x) | 50 | 21x |
| `juno-design` | 6.3 (6.5) | 131x (126x) | 11 | 82x |
| `juno-isolated` | 7.2 (7.3) | 125x (115x) | 23 | 40x |
| `kamland` | 6.5 (7.2) | 123x (111x) | 13 | 68x |
| `lithium-9` | 9.4 (9.6) | 97x (89x) | 63 | 16x |
| `sno-bipo` | 10 (11) | 112x (94x) | 19 | 65x |

### Against the baseline

The two commits in turn, three times each, on the second machine.
`search --alone --searches vetoed --entries 1e8 --turns 11`

| | Median of each run, ms | Slowest search | Gain |
|---|---|---|---|
| The [baseline](baseline.md), `c316c75` | 247, 286, 291 | 347 | |
| `9ad1a91` | 4.3, 3.7, 3.5 | 5.6 | **78x** (57x) |

### Each form of the language

In milliseconds, of nine turns, at `b005233`. `forms --entries 1.2e7` and `forms --entries 1.2e8`

| | 12 M entries | 120 M entries | Target |
|---|---|---|---|
| Count without vetoes | 4.2 (5.1) | 4.4 (5.0) | |
| Count with vetoes | 4.2 (11) | 4.4 (4.9) | |
| The full JUNO 2022 selection | 4.8 (6.5) | 5.7 (6.8) | 3x that without vetoes: met, 1.1x (1.5x) and 1.3x (1.6x) |
| Rows | 4.9 (5.9) | 5.4 (5.6) | |
| Histogram | 4.4 (5.6) | 5.1 (5.9) | 1.2x a count: met, 1.04x (1.4x) and 1.14x (1.4x) |
| Histogram in two dimensions | 6.4 (10) | 7.0 (9.2) | |
| Cut flow | 8.1 (10) | 14 (17) | |
| `around` both members | 4.4 (5.6) | 4.9 (5.6) | |
| `near` | 3.7 (5.7) | 4.3 (5.1) | |
| Live time | 14 (24) | 14 (17) | |
| `explain` | 4.1 (4.7) | 4.2 (5.0) | |
| 200,000 picks (one takes 3 ms) | 487 (650) | 909 (983) | |
| Search, and fetch 1 ms around each pair | 22 (32) | 22 (29) | |

A histogram of 1,000 by 1,000 bins takes 0.32 s (0.40) for 6 million events, and 1.4 s (1.4) for 100 million, on the second machine. `histograms`

### Good-run lists

The search with vetoes, returning its rows, in milliseconds. A list names nine runs in ten, and a run with ranges has three. *First* is
the first search with a new list on a snapshot, and *again* is any later one. Three runs at `eaf0177`, on the second machine,
in turn with the code before. `scopes`, and `scopes --entries 2.4e7 --run-seconds 1`

| The list has | 25 runs, 100 M entries: first | Again | 24,000 tiny runs: first | Again |
|---|---|---|---|---|
| No list | | 5.5 (6.1) | | 48 (51) |
| Runs | 11 (13) | 4.7 (5.5) | 279 (314) | 66 (67) |
| Ranges in a tenth of them | 13 (13) | 4.8 (5.1) | 430 (522) | 119 (123) |
| Ranges in every run | 9.2 (11) | 5.2 (6.5) | 992 (1,220) | 220 (320) |

Fetching all events within 1 ms of the 4,500 pairs in the 25 runs takes 175 ms (207). Live time with ranges in each of 21,600 tiny runs takes
0.37 s (0.61) on seven nodes, and 0.33 s (0.79) on fifty.

## Under load, on 32 cores

400 analysts send 50 searches a second over 300 million entries, while a live run appends 63 MB/s. Times are those of
the standard search with vetoes. A phase holds 300 to 400 of them, so a p99 is about the fourth slowest, and it
varies.

| | Measured | Target | Benchmark |
|---|---|---|---|
| The analysts alone | Median 8.8 ms, **p99 14 ms** (15); slowest 34 ms | p99 100 ms: met | `traffic --seconds 15` |
| Two nodes killed, the catalog's leader among them | Of all searches, p99 21 ms (21) on a named snapshot, 0.52 s (0.53) on `latest`; slowest 0.62 s | 1 s, 3 s: met | `faults --seconds 12 --rounds 2` |
| Two nodes paused | p99 71 ms (72) named, 0.37 s (0.58) `latest`; slowest 0.73 s | 1 s, 3 s: met | The same |
| One user keeps 256 scans and sweeps in flight | Others' p99 from 26 to 45 ms, 20 to 23, and 19 to 36: 1.7x (1.9x) | 2x: met | `flood --seconds 15` |
| That user's refusals, as its 256 Python threads see them | Median 32 ms (65), p99 0.25 s (0.45); nobody else's search failed | Quick | The same |
| A slow reader of 100 million pairs | Others' p99 from 20 to 19 ms, 17 to 19, and 21 to 22: 1.1x (1.1x) | 2x: met | `slow-reader --seconds 15` |
| Memory of the fullest node then | 0.74 GiB (0.77) | 1 GiB: met | The same |
| A cancelled search stops; one whose client died | 0.20 s (0.20); 0.10 s (0.10) | 1 s: met | `abandon`, 8 cores, at `460dbea` |
| A 10 s shower at 25, 50 and 100 kHz | 3.6, 6.6 and 14 ms (19) for 11, 46 and 182 thousand pairs | Follows the pairs: met | `shower`, 8 cores, at `460dbea` |
| The same, when few candidates pass | Time grows as the rate to the power 0.89 | Not squared: met | The same |

The other kinds of search have medians of 6 to 16 ms in that traffic, but for the rare one of 200,000 rows, which took up to 125 ms.

- **The flood and the slow reader** ran three times on the second machine, at `0caa070`. One flood on this machine gave 1.6x. The benchmark's
  own clients [used to cause](../decisions/gateway-speed.md#the-slowest-searches-traced) most of the slowest searches, so p99s from before `0caa070` are not comparable.
- **While others search,** one user's sweep of twelve searches at a time runs at about 70% of its speed on an idle cluster.
- **`latest` waits for an election** when the catalog's leader fails. A named snapshot does not.

## Moving data

| | Measured | Target | Benchmark |
|---|---|---|---|
| Rows to one client, 8 cores | 7.6 million pairs/s (7.2) | 5 million: met | `rows` |
| Fetch of 200,000 scattered 63 kB records | 2.6 GB/s (2.6), reading 1.00x the bytes returned | 2 GB/s, 1.05x: met | `fetch` |
| The same with each node paused in turn; with a gateway paused on the way | 1.10x the time (1.17x); 1.04x (1.17x) | 1.25x: met | The same |
| Fetch of 40 records | 15 ms; with a node paused, p99 22 ms, slowest 23 | p99 100 ms: met | The same |
| The large fetch on twelve nodes, where records are coded | 2.7 GB/s (2.6), reading 1.02x | The same: met | `fetch --nodes 12` |
| With each node paused there; with a gateway paused on the way | 1.18x the time (1.26x); 1.17x (1.18x) | 1.25x: **missed** for one node of twelve | The same |
| 40 records there | 12 ms; with a node paused, p99 33 ms, slowest 36 | The same: met | The same |
| Live ingest at 90 MB/s, *disk* | Acknowledged in 61 ms, p99 99 ms, slowest 100 | p99 250 ms: met | `ingest --seconds 20` |
| 100 kHz for 10 s, *disk* | None refused, never behind; p99 98 ms | Caught up in 10 s: met | The same |
| Bulk load, generated, 8 cores, *disk* | 1.6 million entries/s a core (1.5) | 1 million: met | `load` |
| Bulk load from Parquet, *disk* | 1.6 million (1.6) | 1 million: met | The same |
| Index, with skims and track columns, no raw records | 20.4 bytes an entry a copy | 26, and 15% for skims: met | The same |
| With the addresses of 63 kB records | 25.95, and skims 5.7% more | The same: met | [By hand](../decisions/segment-format.md) |
| That with five times the radioactivity | 26.8, and skims 8.9% more | The same: **missed** by 3% | The same |

- **One fetch** on twelve nodes, just after a node had resumed, read 1.20x its bytes. [It did not recur](../decisions/fetch-speed.md), and is not explained.
- **`corrow fetch`** writes with one thread: [0.7 to 1.3 GB/s](../decisions/fetch-speed.md#to-a-file), by format.
- **A bulk load's** 8 cores also run the generator or the Parquet reader, and all three copies go to one disk. On the second machine, at
  `9ad1a91` and with 40 million entries, it reached 1.3 million (1.2), and from Parquet 1.2 (1.1).

Files, in millions of events a second, against the format's own library only reading the file from the page cache. The
target is half the library's speed. A load also sends, indexes and syncs three copies, through one gateway of a new
cluster. The client and the library have 8 cores. Three turns, *disk*. The ceiling is the slower of TLS alone and the disk
alone, with no Corrow code. `files --entries 6e6` (two runs, 8 million events) and `files --entries 6e7` (15 runs)

| | Events | Library | Load, the nodes on the same 8 cores | Load, the nodes on 16 others | Ceiling |
|---|---|---|---|---|---|
| Parquet | 8 million | 60 to 72 | 7.3 (6.7): **missed**, 0.12x (0.11x) | 11.9 (9.9): **missed**, 0.15x (0.14x) | 0.7x |
| | 60 million | 72 to 75 | 16.4 (16.2): **missed**, 0.22x (0.18x) | 20.8 (17.5): **missed**, 0.32x (0.27x) | 0.6x |
| Arrow | 8 million | 156 to 170 | 11.3 (8.7): **missed**, 0.07x (0.06x) | 12.8 (12.3): **missed**, 0.07x (0.07x) | 0.3x |
| | 60 million | 184 to 189 | 13.8 (13.1): **missed**, 0.08x (0.08x) | 22.9 (21.0): **missed**, 0.12x (0.12x) | 0.3x |
| CSV | 8 million | 24 to 25 | 3.8 (3.7): **missed**, 0.16x (0.15x) | 6.5 (6.2): **missed**, 0.25x (0.25x) | 1.2x |
| | 60 million | 19 to 33 | 6.8 (6.5): **missed**, 0.35x (0.34x) | 17.5 (15.4): met, 0.53x (0.49x) | 0.9x to 1.7x |
| ROOT TTree | 8 million | 5.7 to 6.7 | 6.9 (6.9): met, 1.03x (1.00x) | 7.9 (7.3): met, 1.28x (1.21x) | |
| ROOT RNTuple | 8 million | 7.2 to 8.9 | 7.2 (5.3): met, 0.79x (0.74x) | 7.7 (7.5): met, 0.88x (0.81x) | |
| HDF5 | 8 million | 8.4 to 9.2 | 5.3 (4.9): met, 0.57x (0.53x) | 5.1 (4.8): met, 0.60x (0.57x) | |

Arrow's target is beyond this machine's disk, whose ceiling has been between 0.2x and 0.6x. For Parquet and CSV the limits are Corrow's
own. The last segment can't be written before its run ends, which then takes 0.15 to 0.3 s, [mostly the disk's](../decisions/loading.md#the-end-of-a-load-is-the-disks).
One gateway takes in about 50 million events a second.

Saving a result meets the same target: Parquet 3.8 million pairs a second, 2.9x the library's default (2.8x); Arrow 4.3, 0.88x (0.77x);
CSV 0.68, 1.01x (0.94x); ROOT 0.62, 0.92x (0.92x).

## Many nodes on one machine

With tiny segments, so that a search is all planning and fan-out. One run each, at `e9626f7` or just before, on 32
otherwise idle cores. `nodes --nodes N --segments N`

| Nodes; segments | 100; 7,000 | 300; 20,000 | 1,000; 2,000 |
|---|---|---|---|
| Start; load | 1.6 s; 4.3 s | 4.2 s; 37 s | 46 s; 34 s |
| A search that matches nothing | 12 ms (13) | 29 ms (37) | 66 ms (199) |
| The same on a snapshot just appended | 12 ms (13) | 33 ms (41) | 132 ms (485) |
| The first search, which opens the connections | 1.2 s | 4.4 s | 5.6 s |
| An idle node | 0.41% of a core | 0.34% | 0.31% |
| The machine's threads and memory at their peak | 3,900; 5 GB | 9,900; 16 GB | 27,500; 21 GB |

Loading 70,000 segments into 1,000 nodes **failed** on one machine: every commit goes to every node, and that
[saturates it](node-size.md#many-nodes). [Scale](../../docs/scale.md) has the runs on real machines.

Ten years of catalog, for 315 billion entries on 1,000 holders, take 53 MB. A node then has 89 MB of its own memory, uses
1.0% of a core when idle, and restarts in 1.1 s (1.3). That machine had other work. `catalog`
