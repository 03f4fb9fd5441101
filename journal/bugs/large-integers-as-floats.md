# More large integers became floats

**Found by** reading every conversion after B38, and lead N9. `floor(time / 25 ns) % 3564` was noise, a difference of two `time / 1 us` was 256 ns coarse, a near's sum of `time` and the edges in `histogram_table` were rounded, and a step took `ticks * 2.5 > start` as floats. `where(test, time, 0.0)` was refused already.

**Cause.** Only an integer straight beside a float was checked. A quotient counted as consent, though nobody divides by a unit to round.

**Fix.** The dividend of a quotient whose last digits are needed, and the terms of a near's sums, go through the same check of the events in reach. Steps compare exact fractions exactly, and tables keep integer edges. See [the decision](../decisions/two-readings.md).

**Cost.** `time / 1 h % 24` is refused, though it was nearly right. A weight stays a float, as its sum is.

**Tests.** `test_exact_numbers.py`.
