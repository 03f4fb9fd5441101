# Bins of one tick took their neighbours' counts

E18 of the list for 0.8.

**Found by.** An earlier test of fine times.

**Seen.** Bins of `dt` of one tick of a 640 MHz clock were up to 19% off.

**Cause.** Times are rounded to nanoseconds as they load, so a difference of k ticks lies on either side of the edge at k ticks.

**The first fix** refused equal bins under 25 ns that are no whole number of nanoseconds. That also refused 64 bins in 1 µs on a clock of 1 ns, and left unequal and wider bins wrong.

**Fix.** Rounding loses nothing if the tick is over 1 ns: each stored time has one tick within a nanosecond of it. `clock_ticks.cc` fits a clock and its phase to a run's first 1,024 times, and the axis is then computed from the unrounded `dt`.
It tries the ticks that divide the first bin, which also serves for what 0.7.0 stored and for times that the user rounded. If the version's new field `rounded` is set, it tries the usual clocks too, so any edges count right.
The refusal stays only for a run that is known to be rounded and shows no tick, such as one of picoseconds.

| Considered | Why not |
|---|---|
| Rounding `dt` to the nearest tick | At 640 MHz, 4 ns can be two ticks or three. It takes each event's phase |
| Storing the tick and the phase | Only one exact step states them, not a float, a decimal or two steps. One upload may have another phase in each run. And old data would stay wrong |
| Trying the usual clocks on every run | A clock of 5 ns with one cable of 3 ns looks like 400 MHz, and its exact times would be moved |

**What is left.** An axis that reads more than `dt`, a weight, and a table by `dt` see the rounded times. So do bins that name no tick, on a run that is not known to be rounded or has an unusual clock. So does a run too short to show its ticks: at 640 MHz that takes 63 events.
`test_a_cut_sees_the_times_of_a_fractional_clock_as_they_were` is expected to fail: `dt < 8 ns` passes 148 pairs for 176.

**Cost.** For such an axis, each node reads the first times of each run in which it finds pairs. During an upgrade it runs on nodes of its gateway's release.

**Tests.** `tests/search/test_fine_times.py`. The test that held the first fix's refusal is replaced by ones of the counts.

**A test of the fix** found that a slower clock's exact times fitted a false one that divides the bins, and were moved. The times must now also show as many of the clock's lags as chance would (`test_false_clocks.py`).
