# What a node reads ahead

**Problem.** A layer's first reading cost more than many searches of it. Only skims of under a 24th of the rows were read ahead, and only into free room.
Spares were read only while three quarters of the cache was free, which on a machine of 4 GiB is never.

## Options

| Design | Verdict |
|---|---|
| Whole segments, own and then spare | With tight memory one segment's sketch takes the room of many spares' short skims |
| The kinds of skims that searches have lately used | On paper. Each segment chooses its own boxes, and a node that has just started has seen no search |
| Ranks within the cache | On paper. A second order of eviction |
| **All segments by depth, within three quarters of the cache, marked as used each minute** | Built. The cache needs no change |

A short skim serves about as many searches as a long one, so the depths go by length. A spare's short skims come before the node's own long ones, which its searches bring in anyway.

**The first version had the order of eviction backwards:** the most useful parts were read first, so they were the oldest. A round now ends by marking them in reverse.
It also asked only once whether a segment is at home, though homes are dealt anew during a load.

Marking also reads again what has been dropped. Where searches need the whole cache, that would read hundreds of megabytes each minute for nothing. So the pause grows to thirty times what the last renewal took.

## Measured

`python -m experiments.index.whole_nodes --runs 4 --segment-rows 4194304`, on a busy machine, with the disk's files in the kernel's cache. One run each, after a restart.

| | MB read by a node's searches: before | After | First search over the median: before | After |
|---|---|---|---|---|
| 96363, 12 searches, ample memory | 14.6 | 0.5 | 3.3 | 1.0 |
| `harsh`, 30 searches, ample memory | 4.3 | 0.6 | 1.6 | 1.8 |
| That, with 6.6 bytes an entry, as on 4 GiB | 6.3 | 7.5 | 1.3 | 2.2 |
| With 2 bytes an entry | 41 | 43 | 1.2 | 1.6 |
| With no cache | 86 | 86 | | |

With ample memory a node now holds 160 MB in place of 44. With tight memory a healthy node gains nothing, and loses a little to its spares. No failure was timed.

**Both targets are missed.** A cold search of `harsh` reads 3.6 MB a segment against 1, and 2 bytes an entry hold only half of what searches read, at 1.5 times the CPU.
A search tests about a fifth of the entries that it reads. A list has 16 bytes an entry, where a veto on a flag needs 7. Storing its columns apart would save that, for more seeks. It was not built.

## It does not close the gap in the benchmark of detectors

`./dev bench detectors --seed 220816015 --entries 3e7 --cores 4 --rows standard --searches 6`, at a load of 100 to 160. All nodes' CPU ms, as mean / median / dearest.
"After" also has looks in batches, kept rows and bursts in pieces. That benchmark gives each node 64 MB, and one segment's sketch takes 45.

| Detector | Before | After |
|---|---|---|
| `harsh`; then with the two mends above | 54 / 42 / 107; 54 / 47 / 124 | 70 / 77 / 114; 48 / 39 / 87 |
| 661289 | 45 / 41 / 101 | 40 / 31 / 88 |
| 96363; then with the mends | 37 / 27 / 120; 30 / 20 / 122 | 59 / 31 / 347; 46 / 24 / 250 |
| 96363, with 800 MB a node | 30 / 20 / 131, the first 60 | 28 / 28 / 56, the first 27 |

**With tight memory, 96363's dearest search became twice as dear.** It took 142 ms with reading ahead, and 203 in the next build, which also cut bursts into pieces.
Probably each node that takes a piece reads the segment's whole sketch; that was not checked. The two mends gained nothing measurable on 661289.

## A friend's first search

Coding a friend's column reads all of it, which took 50 times a later search. Now the column is a maybe until searches have spent about half of that on exact values, counted in rows for each segment and friend.
`./dev bench friends --turns 30`, in CPU ms, one run each:

| | First: before | After | A stored column's | All 31: before | After |
|---|---|---|---|---|---|
| Pairs, dense | 738 | 154 | 11 to 16 | 1,208 | 1,566 |
| Pairs, sparse | 143 | 6 | 5 to 6 | 250 | 353 |
| Pairs, position | 1,278 | 1,397 | 8 to 10 | 1,643 | 1,756 |

So one search is 5 to 24 times cheaper, and a long series pays about half of one coding more. The target of twice a stored column is met only for the sparse friend.
Positions are still coded at once, since no pair can be ruled out without them. Storing codes with the friend would mend both, but they follow the base's rows, which compaction moves.
