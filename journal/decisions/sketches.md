# Sketches: a search that remembers nothing

Release 0.4.0 answered a repeated search from shortlists (shortlists.md), and any other by decoding energy bands. With
cuts drawn afresh for each search, its standard search cost 6 to 19 times the better of two plain loops (drawn-benchmark.md),
and its profile was flat: no kernel to mend. This entry follows the new engine through its bottlenecks in the order met.
The final timings on a quiet machine are in search-timings.md.

## How the figures here were taken

Unless a figure says otherwise it is nanoseconds of CPU for a row, from `experiments/sketches/engine_bench.cc`: one core,
no cluster, 20 million rows, the processor's caches flushed, each count checked against the plain loop's. The detectors are
`juno`, `harsh`, and the drawn 21, 5, 33 and 34 (seed 23). **The machine was at a load of 100 to 200, and repeats differ by
up to 60%.** So these figures found bottlenecks, and settle nothing under a factor of two. The loops, timed under the same
load, took 0.44, 3.9, 3.0, 8.7, 2.6 and 1.5 ns. Every count agreed at every step.

## The roofline

A standard search must see each row's time, flags and energy, and the places of the few rows that those leave. At 2 + 1 + 1
bytes and about 10 GB/s for a core, that is 0.4 ns a row. Flags are mostly zero and pack to about a bit, which gives 0.3 ns.
Only a subset of rows can go lower.

## The design

| Choice | Why | Not chosen |
|---|---|---|
| A byte for each column, with a book for each segment | One compare tests 32 or 64 rows, for any cut on any column | Shared books need an agreement between writers and age with the calibration. Their gain is the tables made for each segment: 3 to 5% of the profile. Not built |
| Codes by rank, spaced in log-odds | Cuts lie in tails (0.7 MeV, 12 MeV, a muon's energy), where equal shares would give one code to everything of interest | |
| Flags coded by frequency, places on an even grid | A flag word is exact in a byte. On a grid a distance is bounded from code differences, with no table | |
| Time as 16 bits, from a base and a shift for each 64 rows | Rates change a thousandfold in a shower. One tick size would saturate or blur there | |
| Verdicts of no, yes and maybe, from interval arithmetic | A count needs exact values only for maybes. The exact engine stays the only judge | |
| Exact values in units of 64 rows, all columns together | A maybe or a result costs one read of about 1.4 KB, not one for each column | By column, and other sizes: not built. A block of 128 units is read whole from 24 units on, an estimate of where one large read costs what the small ones do |

## Bottlenecks, in order

| Step | juno | harsh | 21 | 5 | 33 | 34 |
|---|---|---|---|---|---|---|
| 1. Vector scan, then each candidate through its vetoes one at a time | 0.30 | 110 | | 13.8 | 1.94 | 1.17 |
| 2. Vetoes in batches; leaps over dead time; a class worked out only at the times asked; veto order by trial | 0.30 | 1.13 | 1.28 | 8.3 | 1.32 | 1.26 |
| 3. Read-ahead, huge pages, masks for the leading column only, distances on the grid | 0.14 | 0.6-0.96 | 1.07 | 4.6-7.5 | 1.1 | 0.73 |
| 4. No skims: the whole sketch, pairing by lags alone | 1.08 | 1.33 | 1.26 | 7.1 | 1.65 | 0.96 |
| 5. The same, looking at 16 neighbours of each rarer member, or joining two lists | 0.71 | 1.53 | 0.99 | 8.4 | 1.57 | 1.03 |

Steps 1 to 3 had their skims ready, and 3 leaves planning out. The changes within a step were not timed apart, except as said here.

- **Harsh at 110 ns** was one 10-second shower. The first batch of its candidates went through a class veto before the
  cheap muon veto had shown that it drops them all. Trying each veto on a small batch first removed it.
- **Huge pages** gain about 15% once warm. In a VM the first search pays for it: 58 to 60% of its time is the clearing of pages.
- **Distances to a muon's track** from the middle of the ranges, in place of plain intervals, leave fewer maybes. The gain was lost in the noise.
- **Step 5** matters most for long windows: off-time pairs went from 3.1 to 1.7 ns on juno and from 26.6 to 15.5 on 21.
  `pairing.cc` picks a way for each stretch from the members' counts. Its costs in cycles are estimates from the kernels'
  lengths, tried on these six detectors only. A wrong pick costs time, never an answer.
- **Detector 5** (three modules, 248 muons a second, radon) stays at 7 to 8 ns. Its cost follows its candidates and their vetoes, not its rows.
- **Live time** read exact units for the times of all vetoing events. Two more stored bytes of time make those exact in the
  sketch: 33 to 20 ns on juno, 85 to 71 on 5, for 2 bytes a row on disk and none in the usual searches' memory.
- Rows in place of a count cost about 2.5 us a pair, against a target of 0.3: each pair reads and checks a unit.

## The wrong guess: skims first

The first design (`76a45da`) let every search make the skim that suited it, at once. In `engine_bench`, with memory to spare and the
second turn timed, that gave steps 1 to 3. It had fitted its own benchmark, like the two engines before it. The first run on
a quiet machine, through a real cluster with 10 bytes of memory an entry and each search asked once, showed it (50 million entries, single runs):

| Standard search, ms of CPU | 0.4.0 | Skims first | Better loop |
|---|---|---|---|
| juno | 201 | 48 | 20 |
| harsh | 1,498 | 241 | 105 |
| Second generator, reactor pairs | 1,866 | 273 | |
| Second generator, low singles | 468 | **1,137** | 2 to 5 times less than ours |

It was 2.3 to 8.9 times *dearer* than the better loop. 70% of the profile was page faults and the making of skims. A skim takes
16 bytes for each of its rows, skims of different cuts evicted each other and the sketch, and each was made again.

So the order was turned round. The whole sketch is what a search reads (steps 4 and 5), and takes 5.8 to 11.9 bytes a row
with rare codes packed. A skim is made only after `skim_after` searches have wanted it, only in free memory, and only if it has
at most a third of the rows. It gains between nothing and five times (step 3 against step 5), and costs about what 30 searches save, which set the default of 32.
A value that was evicted comes back only in place of ones unused for longer than it, so a working set that is too large keeps a part.

## What the quiet machine and the real cluster showed next

Both ran `33258ae` or its next commits, and both found things that `engine_bench` can't.

| Finding | Evidence | Change | Gain by itself |
|---|---|---|---|
| Skims still evicted sketches. A skim began only in free memory, but its later columns were admitted like any other value | Twelve machines collapsed at 10 searches a second: the caches went from 7 to 25 GB, and 39 GB were read again in 90 s | A skim's parts take only free room and go first. New skims leave a quarter free | No reads again, in a unit test. See cluster-runs.md for the machines |
| `skim_after` counted pages, about seven for each search, and all segments passed it together | The fifth to tenth searches took 0.7 to 1.5 s in place of 0.27 | It counts searches, and each segment waits between once and twice as long | Not timed apart |
| Making a skim by flags unpacked its codes one row at a time | 8 to 17% of the nodes' profile | Fill, then follow the masks | That share |
| A veto by distance tried each event of its window alone, and one by a track ran the whole estimator for it | 19% of a standard search's profile on harsh, and a quarter of an off-time one's | `Screen` tests 64 events at once, by the pairing's own kernel or a bound for tubes | Those shares fell to 3% and about 10%. The times moved by less than the noise |
| Half the memory for the cache and a third for loads left too little | Nodes of 4 GiB were killed during a 240-machine load | A third each | |
| AVX2 might be what slows those machines | With AVX-512 switched off here: 0.76, 1.66, 1.57 and 1.11 ns, against 1.03, 1.73, 1.40 and 1.16 | None | |

**Not mended: 10 bytes an entry is too little.** The working set is 9 to 13 bytes, and nodes' shares differ. In the benchmark at 50
million entries, each run of 4 million rows becomes one full segment and one of 31,000 rows. Homes are dealt by count, so three of
seven nodes got three full segments, which left them 5.9 bytes a row. Every search then read 76 MB again, and that was 29% of its profile.
With ample memory the median went from 92 to 55 ms on one detector, and from 102 to 70 on harsh.

- Cutting such a run into equal halves would mend that benchmark and little else, so it was not done. Dealing homes by rows would be the real cure.
- Deriving `r` and `rho` from the codes of x, y and z would save 2 bytes. But `r` in the masks is what thins the radioactivity at the
  edge before pairing, and the reads saved were estimated at 8% of a search. Not built.

**What limits it now** is no one thing. On harsh, `keep` (the scan itself) is 15% of a standard search, and finding each rarer member's
neighbours 25%, mostly in misses of the processor's cache. No other function has over 5%. A loop over a skim starts from a third to a
sixth of the rows, with every value at hand, and so the full sketch does not beat it. Searches with many results are limited by their
maybes: each reads a unit of all columns through the kernel, for 2.5 to 4 us.

## Subsets: at writing, by the searches, or none

| | Gains | Costs | |
|---|---|---|---|
| None | | 0.7 to 1.6 ns a row | Built: `skim_after` at its largest |
| By the searches, at once | Up to 5 times when warm | Thrashes in 10 bytes an entry | Built: `76a45da` |
| By the searches, when it has paid and in free memory | The same, later | The first 32 searches gain nothing | Chosen |
| When a segment is written | | Guesses the cuts, as energy bands did | Not built |

Shortlists on top of the new scan were not built either. They serve only searches that repeat, and their making was the 35 s
of a cold cluster. What is lost is the repeated search on a quiet detector, where a ready list was nearly free. Their last code is at `70d5247`.

## Writing, size and old segments

| | Before | After |
|---|---|---|
| Encoding, ns a row (format 3: 64 to 78) | 200 | 104, with vector kernels for ranges and constant stretches |
| Bytes a row on juno | 33.0, then 35.0 with the bytes of time | 31.5, with rare codes packed and offsets stored less the last record's end |
| Bytes a row on harsh, 21, 5, 33, 34 | | 32.1, 36.1, 18, 32.4, 42.3. Raw addresses add about 5 |
| A search on a segment of format 3, ns a row | 54 to 400: each veto decoded whole blocks again | 0.26 to 11.7, with a sketch made in memory. The first search takes about 250 |

## What the property tests found

The coarse pass is held against the exact engine on hostile events (`coarse_pass_test`). That found a gap of 2^31 ticks
counted as one unit, which could lose a pair in windows over 275 s. They caught 37 of 43 planted bugs. They missed a tube that ignored its direction's error, so tubes have a test of their own. Reading the code again found a skim's demand counted after it could be evicted.

## Not built

Counting sure singles and dense pairs from masks, without forming them, and histograms from codes. These would make the dense rows follow rows, not pairs.
