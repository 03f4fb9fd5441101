# A segment's fixed cost: limits that a search proves once

**Problem.** A billion entries in 20,000 segments on 240 machines of one core give each node 83 segments of 50,000 rows. At 50 searches a second a node has
20 ms for each, and should need under 10. It needed 40 to 46.

## Method

`python -m experiments.index.whole_nodes`: five `corrowd` processes with that share of `harsh` each, 100 drawn standard searches asked once, and 300 that find nothing.
The figure is a node's whole CPU, without the gateway's node. **Others kept the machine at a load of 50 to 170, and one binary varied by 40% between runs.**
So shares of a profile are firmer than times. All five nodes were also voters, which costs each about 3%.

| Share of the first profile | |
|---|---|
| Rosters of a neighbouring segment in a burst, from its exact values. Two thirds of that was `powl` | 31% |
| Tables of verdicts | 25%, or 130 us a segment |
| Pairing, vetoes and formulas on the sketch | 16% |
| Looking values up in the cache, partly within those | 4% |
| The plan | 3% |

The first was a surprise. A piece of under 65,536 rows was never worth asking its home for, and a neighbour was never searched by its sketch.

## The roofline

A segment is cold in the processor's caches at each search, and a miss took about 0.3 us here. Twenty terms need about 40 lines of books, if nothing overlaps: 12 us.
A segment in which nothing is found needs about ten lines.

## Options for the tables

| Design | Verdict |
|---|---|
| Books shared between segments | On paper. A new format, and a burst or a drift needs codes of its own |
| Estimate 64 codes at once | On paper. It still reads 10 KB of each book, and powers stay scalar |
| Remember where the limits lay, and check them in each segment | On paper: six estimates for each term, and folding each run's constants |
| **Prove stretches of values once, and find them in each book by binary search** | Built |

The first segment's book says where to cut the numbers into stretches, and the estimator proves each a yes or a no. Flags are probed bit by bit in the same way, and a book
keeps the set of codes for each bit. So no form of cut is matched by pattern, and all proofs are the estimator's. With one input, the few codes in doubt are then estimated, and the table is as tight as before.

With several inputs, the stretches hold for a box of the others, which grows with a margin when a segment lies outside it.
**The first box took `run` as an input. That was wrong at scale:** a node gets only its own runs of a table, so a range of runs has holes, and nothing could be a yes.
Now each part that the run decides is an input. A segment of over half a million rows still makes its own tables for such terms, since they are tighter. That limit is by arithmetic, and was not tuned.

## Steps

CPU ms of a node for a search. Each row adds to the last, and is one run unless it has several figures.

| | Mean | Median | Dearest | Nothing | Load |
|---|---|---|---|---|---|
| Before | 46, 44, 40 | 25, 23, 21 | 649, 611, 555 | 2.4, 2.0, 2.0 | 141 to 159 |
| Common limits, and verdicts as sets of 256 bits | 33 | 16 | 527 | 2.0 | 54 |
| A neighbour's sketch, for a look into an eighth of it; one cache entry for a segment's short parts; no row source until a row is read | 18, 18 | 11, 11 | 168, 142 | 1.6, 1.7 | About 90 |
| Formulas in batches, and [reading ahead](reading-ahead.md) | 17, 15 | 12, 10 | 95, 78 | 1.5, 1.4 | 60 to 75 |
| Settings as inputs; books in one block of memory, fetched ahead | 16 | 11 | 85 | 1.3 | 75 |
| All, with looks in batches and kept rows, in turn with the last two runs of the first row | 18, 13 | 13, 8.7 | 105, 79 | 2.2, 1.4 | 151 to 166 |

- The neighbour's sketch took the exact rows of a search from 191,000 to 9,600 a node, and rosters from 31% of the profile to 2.5%. It is nearly all of its row's gain in the mean.
- One entry took the look-ups of a segment from about twelve to two.
- The fifth row gains nothing here but on the empty search, since five runs leave no holes. Its gain with holes was not measured.
- The first run of the first row and the second row include a scrub, which was 4% of a standard search and 8% of an empty one.

## What is left

**The targets are missed.** Tables take 29 us a segment, a segment with nothing takes about 8 against 5, and an empty search 1.3 ms against 0.5. With one segment a node it takes 0.5.
The profile is now flat.

| Idea | Evidence |
|---|---|
| Huge pages for the heap | `MALLOC_CONF=thp:always,metadata_thp:always` took 7 and 14% off the mean, and 25 and 37% off an empty search. Not taken, for [its faults](allocator.md). An arena for what is read ahead would have none in a search |
| Compile a node's programs when first used | The plan takes 1.2 ms, and compiling is 30% of it. The gateway has checked them |
| One entry for the footer and the short parts, in a flat table | The two look-ups are a third of an empty segment |
| Prompts at the end of a burst's segment, without the exact engine | 7% |
