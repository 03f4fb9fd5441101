# Bins of one tick took their neighbours' counts

E18 of the list for 0.8.

**Found by.** An earlier test of fine times.

**Seen.** Bins of `dt` of one tick of a 640 MHz clock were up to 19% off.

**Cause.** Times are rounded to nanoseconds as they load, so a difference of k ticks lies on either side of the edge at k ticks.

**Fix.** Equal bins of time under 25 ns that are no whole number of nanoseconds are refused. Even exact times would fill them unevenly by 4% or more. The message names two ways that count right.

**Other tries.** Right counts need finer stored times, or a record of the tick, which is a new format. Refusing every edge between nanoseconds would refuse logarithmic bins, and 30 bins in a microsecond. So unequal bins, and those from 25 ns on, still count the stored times as they are, and a slower clock's fractional tick can still show this.

**Cost.** Such histograms of 0.7.0 are now refused, also where the edges lay between the ticks.

**Tests.** `tests/search/test_fine_times.py`, with an expected failure for the slower clock.
