# Live time was that of one `dt`

**Found by** the list for 0.9.0, B28 and lead N4. With the advised `dt`, an off-time rate beside a pulser was 10% low.

**Cause.** A veto's cost need not be linear in `dt`, so the cost at the mean is not the mean cost.

**Fix.** Live time is the mean over 16 values of `dt`. The three trials that bounded the error are gone. [The options](../decisions/live-time-checked-by-pairs.md).

**Cost.** Up to 18 trials in place of 1 to 4, which share their scans and probes. The error without `dt` is the range of those trials, and no longer a proved bound. Nodes of 0.10.0 give that mean only at level 9.

**Tests.** `LiveTime.IsTheMeanOverEveryDtOfDrawnSearches`, which replaces the test of the bound, and two in `test_rates_of_uneven_pairs.py`.
