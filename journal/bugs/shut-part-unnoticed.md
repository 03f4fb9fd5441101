# A changing cut could shut a part of the detector unnoticed

**Found by** the tester of the fixes to live time. It is what the fix of [changing cuts](changing-cut-still-live.md) left. 0.6.0 and 0.6.1 have it.

**How it showed.** Rates were 13% to 50% low, with no refusal.

| The table shuts | Cause |
|---|---|
| A place in several runs, a slab across two eighths, an octant | The parts were eighths of the pairs that passed, along one axis. A part that is often shut has few, so its slice reached into the open part |
| Tanks, as bins and not keys | Only a table's keys gave parts |
| Modules, within a tag | Only the pair's own clauses gave parts |
| A part in which one stray pair passes | One was over a thousandth of those due. And strays, which pass at all times, were a large share of the pairs of a part that is mostly shut |

**Fix.** The cut itself now draws the parts (src/search/live_time/dark_sites.h). A pair's site is its position, its module, and the columns by which a changing table goes.
64 other pairs are put at each site at one moment, and the sites at which fewer than two pass are a part. That is then judged as the other parts are, by the pairs that it lacks.
A pair that needs another event travels with the first such event, and the tag's own changing clauses are tried on both. If that event needs a class, the event behind that comes too.
A moved pair weighs less the more times it passes at, and three strays are allowed if they are under a hundredth of those due.

**What failed or was turned down.**

- A table's cells as parts. A fine map has too few pairs in each, and a formula has no cells.
- Each value of a binned column as a part. That refused 14 of 400 drawn searches, all right, since a count of hits stands for the energy.
- Letting a site's own pair vouch for it. The pairs that a calibration brings in would drop out of their part, which then seems shut.
- For a class within a tag, a search for that class alone. It would refuse a search of one module for another's bad run, with no way on.

**Still open.** A place with under a tenth of the pairs is not judged, since a correction of positions by 1% moves 3% of a sphere, and more of the events near its wall. The third class of a chain is judged only for whole stretches of time, since an expression can name only two events beside its pair.

**Cost.** With the two fixes that came with it, the median of 400 drawn live times with changing cuts rose from 0.12 to 0.24 s, on a busy machine, and the slowest from 1.4 to 4.5 s. None of them changed its answer.
Each changing tag, and a table by bins alone, takes one more search for first pairs. Their keys in the tally follow those of 0.6.1, so both releases can run together, and what a node of 0.6.1 had is judged as before.

**Test.** tests/search/test_shut_cuts.py: `test_a_part_that_is_shut_in_these_ways_is_noticed`, and the two after it. `test_any_part_that_is_shut_is_noticed` is expected to fail.
