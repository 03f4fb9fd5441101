# Which skims of pairs get the room

**Problem.** Once skims were [aimed at captures](standard-search.md), Bi-Po searches on `modules` and `balloon` lost theirs, and cost 2.3 to 2.7 times as much.

The writer took a search's limits as independent. So it spent a third of the room on one skim of 9% of the rows, for searches at low thresholds **and** any distance.
Nobody asks those, since chance pairs would drown the signal. The skim that Bi-Po needed had 2%.

## What changed

1. A search is less likely once its limits give over 5 chance pairs in 1,000 rows. That follows from the segment's rates, and from how often unrelated rows are close.
2. A tenth of the searches are for a decay's daughter, whose size lies where most rows do.
3. A search's fixed cost is 1/256 of the rows, for its vetoes. At 1/1024, two dozen tiny skims looked worth having.
4. A list of eleven prices is gone. Skims are taken by their gain for their rows until the room is overfull, and then the least needed go.

Percent of rows tested, in [the rig](../../experiments/standard/README.md), on one run of each drawn detector and three of the others. **All were seen before the last choice was made.**

| | Bi-Po: before | After | Standard: before | After |
|---|---|---|---|---|
| `modules`: all three; `bipo_0` | 86; 109 | 39; 8 | 7.4 and 12.9 | 7.3 and 12.0 |
| `balloon`: `bipo214_3` | 12 | 2 | 2.0 | 1.9 |
| 105 | 6.6 | 5.2 | 2.1 | 1.1 |
| 767003 | 11.9 | 1.9 | 2.4 | 2.1 |
| 311; 312 | 5.3; 5.9 | 4.7; 5.9 | 1.6; 0.7 | 1.6; 0.7 |
| 313; 315 | 7.9; 4.2 | 7.9; **5.7** | 0.5; 0.4 | **0.7; 0.5** |
| 370371 | 2.7 | 2.0 | 0.3 | 0.3 |
| 73061, with no positions | 29 | **89** | 25 | 19 |

On 73061 Bi-Po had lived on a skim of 16% of the rows, and now costs twice as much. One search each of `modules` and `balloon` still tests all rows, as it always did:
a window of 6 ms, and a size with no lower limit.

Whole nodes, by `bench loops` on 20 million entries, with the two builds in turn on four cores of a busy machine. Each search was asked once and checked. Modules had two runs, and balloon one.

| | Before | After |
|---|---|---|
| `bipo_0`; `bipo_1`, in CPU ms | 433 to 463; 127 to 145 | 90 to 91; 22 to 26 |
| `bipo214_3` | 168 | 43 |
| Gain over the loops: gadolinium; hydrogen | 2.7 to 3.0; 3.3 to 3.7 | 2.6 to 2.7; 4.4 to 4.7 |
| Standard on balloon: in all; its median search | 5.0; 3.7 | 4.5; 4.2 |
| A load, in ns an entry: modules; balloon | 1,280 to 1,290; 1,480 | 1,370 to 1,420; 1,370 |
| Bytes an entry: modules; balloon | 69.6; 66.5 | 69.3; 66.3 |

## What failed

| Tried | Outcome |
|---|---|
| Change 4 alone | It lowered the writer's own estimate of cost, and real searches still fell. The guess was at fault |
| Change 2 alone | `bipo_0` was served or not, by the form of the guess. A hydrogen search fell |
| Changes 1, 3 and 4 without 2 | `bipo_0` fell in two segments of three |
| Counting all pairs in change 1, and not those by chance | Right on eight detectors. On 313 the real Bi-Po pairs counted against their own skim: 63% |
| Allowing as many chance pairs as real ones | No gain on 73061, and `modules` had 51% |
| Lowering the mean cost, or its power of 3/4, in place of its root | Standard searches tested up to twice the rows |
| A sixth less room, to bring `modules` from 69 to the 67 bytes of 0.8.0 | `bipo214_3` had 6 to 12%, and a standard search of `balloon` fell. The room stays |
| [Always keeping all pairs within 3 ms and a short distance](../../experiments/standard/near-pairs.patch), for low thresholds | Only 375 mm fits in 2% of the rows. One detector of eight gained, and hydrogen on `modules` had 19% |

**The choice is still touchy,** since the room is full and a search either has a skim or falls. Low thresholds test most rows on most detectors, as before.
