# A load rounds only with consent, and answers use stored values

## The problem

Four known wrong answers (K26 to K29) came from two attempts to undo a rounding after it had happened.

| Mechanism | Lines | What got past it |
|---|---|---|
| `expr/large_integers` evaluated a step again in 113 bits wherever a float had rounded an integer | 145, and 40 at its call sites | `a = big + f`, then `a - offset`, gave -21 for 49.5, since the stored `a` was rounded. A comparison inside the step for `time` was not covered |
| `search/outputs/clock_ticks` fitted a clock to a run's first 1,024 times, and moved each `dt` back to its tick, in histograms only | 252, and a stored flag | A cut gave 148 pairs for 176. One snapshot gave 2,638 pairs in a bin and 2,157 by the same cut. Bins were up to 57% off where the fit failed |

## Options

| Option | Verdict |
|---|---|
| Extend the clock's fit to cuts, weights and tables | Not built. Every window and code is in whole nanoseconds, and the answer would depend on a statistical test of 1,024 times |
| Store times in picoseconds | Not built. An int64 then spans 106 days, and a tick of 1/640 MHz is no whole number of those either |
| Refuse the rounding unless `time_step` accepts it, and answer from what is stored | Chosen. Ticks can be kept as a column, on which cuts and bins are exact |
| Steps: refuse whatever a cut refuses | Too wide. `ticks * 2.5 - offset` is exact in fractions, and the manual promised that |
| Steps: exempt every step that leads to `time` | A hole. `a = big + f` would be stored rounded, and a condition on `a` in the step for `time` would read that |
| Steps: exempt a sum without floats, and the sums of the step for `time` itself | Chosen. The check sits where a part is evaluated as in a cut, and in the one function that adds. It uses the conversions that the compiler of cuts already lists |

## Details

- A first version checked only a sum's own two operands. The drawn test broke that at once with `(0.25 + offset) - f`, whose left side is an exact fraction and no integer. A sum with a float now checks all that lies under it.
- Consent is not asked for a float that is the nearest one to a whole nanosecond, such as 0.001 s. The distance is then at most half of the float's own step, so the file holds nothing finer that could be lost.
- A comparison reads a decimal column as the float64 that is stored, as a cut will.
- Nodes of 0.8.0 still move `dt` in some histograms. Those searches are refused until the upgrade is finalised, since one answer must not mix two rules.

## Checks

`test_drawn_steps_are_exact_or_refused` holds drawn pairs of steps against Python's fractions. `test_bins_cuts_and_rows_all_have_the_difference_of_stored_times`
holds bins, cuts and rows against integer arithmetic, for five clocks.

An independent check tried some 70 ways to bring in a time between nanoseconds: ISO text, decimals, CSV, HDF5, ROOT, appends, reprocessings and steps of many forms. None was rounded without consent,
but for a decimal that is 10^-21 ns off, which 113 bits can't hold.

Of 450 pairs of steps from another grammar, 229 were accepted, and three differed from fractions. One only added floats. In two, `%` took a large fraction after its rounding: `big * 0.5 % 1000` gave 728 for 781.5, as in 0.8.0.
A refusal would have hit `big * 1.0`, which is the way to accept a rounding. Exact remainders everywhere would change the last bits of stored columns, and so make a repeated load a conflict.
So the remainder is exact in the rows whose fraction is beyond 2^53. Since 0.10.0 a comparison of exact fractions is exact too.
Even bins have NumPy's edges, by design. So 30 bins of `dt / 1 us` up to 0.05 have an edge just above 0.015, and agree with a cut at that edge, not with one at 0.015.
