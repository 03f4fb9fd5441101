# A cut that thins out one place biases a rate

R1 of the list for 0.8. It is the part of M2 about cuts by place, and was found in a trial of the check of places.

**How it shows.** Under a veto by position, a cut on a user's column that drops nine in ten of the upper half makes the rate 26% high. One that drops a slab makes it 10% high.

**Cause.** Probes fill the volume evenly, and the pairs that pass don't. The check of places sees only whole empty cells and the edges.

**Fix.** The probes now also give the live share of each of 512 cells. A further count weighs each pair by one over the share at its place (`uneven_pairs.cc`). If the mean weight is not the probes', and the user's cuts are what moves it, the live time is divided by it.
So a rate is still a count over a live time, as in a sum over parts. Runs that disagree with the others are measured apart, with shares of their own.

| Cut | Before | Now |
|---|---|---|
| Drops nine in ten of the upper half | 26% high | 0.5% |
| Drops a slab of 2 m | 10% | 2.4% |
| Drops a hole of 2.7% of the volume, where next to no pair is live | 2.7% | 2.7% |

| Considered | Why not |
|---|---|
| Refusing, or thinning the probes, where the share of events that pass differs by cell | A cut that drops a background at the walls leaves the pairs even, and 0.7.0 has it right |
| Probes at the places of the pairs before the vetoes | Those include the muons' own false pairs, which lie where the least is live |
| Weighing whether or not a cut is the cause | An efficiency would then change the live time of pairs that are uneven by nature |
| A weight for each row of `per` | The shares are those of the whole scope, and a short row has its own |

**A wrong guess.** The weights' variance was first taken from the probes that pass. Without the vetoes it is far larger, and a cut on a random number then moved two runs by 12%.

**What is left.** The grid is coarse, and pairs that are nearly always vetoed can't show that they are missing. A grid of 16 cells across would be eight times the tally for each search of a sweep. With few pairs the bias must be large before it is seen.

**Cost.** Under a veto by position, with a cut on a user's column and no `volume`: one more count for each search and part, unless the shares are even. Two more if the pairs are uneven, and a live time for each group of runs that differs.

**Tests.** Those with `thin` in `tests/search/test_live_time_places.py`, and `test_a_cut_that_leaves_the_pairs_as_even_as_they_were_costs_no_time`. That of the small hole is expected to fail.

**A test of the fix** found a sound interval 14% low, since a run had one factor. Pairs are now weighed and grouped by interval (`test_thinned_intervals.py`).
