# A long window understated a rate's error

A lead of the list for 0.8, from reading the code.

**How it showed.** At 10 Hz, with an off-time window from 1 s to 3 s, the rates of 198 intervals spread three to five times as widely as their `error`.

**Cause.** Each event is in several pairs. Only shifts allowed for that.

**Fix.** If the window is longer than the mean gap between events, the members are counted as under shifts. Their numbers also bound the accidental pairs, and only those get the added variance: for true pairs the formula of shifts would triple it.
In a shorter window the error is still Poisson's. Its variance then lacks a share of about the members' rates times the window, which matters only if most events are members.

**A new bug.** A test of the fix found true pairs' error 41% too large under a cut on distance, which the bound ignores. The first cure added the variance under a `where` only off time, which left Poisson's error for accidentals on time (R3 of that list).

**Its fix.** Under a `where` the accidentals are now counted, by the same search with one shift of the window's length. The variance also gained the term for an event that is in one true pair and one accidental.
That adds 5% to the error where 2.5% of the pairs are accidental and the rest are true. The test of true pairs, which expected Poisson's error within 5%, was first given a window of 2 ms for 5, which made it weaker. The 5% is real: with a accidentals to each of n true pairs the variance is n ((1 + 2a)² + a). The test now holds that within 1% at 2, 5 and 10 ms.
Summing the squares of each event's number of pairs would need no model, but a delayed event's pairs lie in several slices. It costs one more count, and its test is `test_the_error_on_time_under_a_where_is_the_spread_of_the_rate`.

**Cost.** Three counts of single events for such a search. `test_rates.py` held such windows to Poisson's error, and now holds them exactly to the new one, from the reference's members.

**Test.** `test_the_error_in_a_long_window_is_the_spread_of_the_rate` in `tests/search/test_advised_rates.py`.
