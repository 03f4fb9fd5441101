# Narrow bins of time filled unevenly

**Found by** the list for 0.9.0, B40, and lead N9. Bins of one tick of 640 MHz were up to 19% off.

**Cause.** A bin of 1.5625 ns holds one or two of the whole nanoseconds that are stored. Only bins under 1 ns were refused.

**Fix.** A bin under 100 ns must be a whole number of nanoseconds wide, in any spelling of the axis. Wider bins differ by under 1%.

**Cost.** 64 bins in 1 µs, and logarithmic bins that start at a few nanoseconds, need rounded edges. `test_bins_cuts_and_rows_all_have_the_difference_of_stored_times` now uses widths that are taken.

**Tests.** `test_narrow_bins_must_be_whole_nanoseconds_wide`.
