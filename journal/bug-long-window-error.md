# A long window understated a rate's error

A lead of the list for 0.8, from reading the code.

**How it showed.** At 10 Hz, with an off-time window from 1 s to 3 s, the rates of 198 intervals spread three to five times as widely as their `error`.

**Cause.** Each event is in several pairs. Only shifts allowed for that.

**Fix.** If the window is longer than the mean gap between events, the members are counted as under shifts. Their numbers also bound the accidental pairs, and only those get the added variance: for true pairs the formula of shifts would triple it.
In a shorter window the error is still Poisson's. Its variance then lacks a share of about the members' rates times the window, which matters only if most events are members.

**A new bug.** A test of the fix found true pairs' error 41% too large under a cut on distance, which the bound ignores. Under a `where` the variance is now added only off time. A long window on time with a `where` still has Poisson's error.

**Cost.** Three counts of single events for such a search. `test_rates.py` held such windows to Poisson's error, and now holds them exactly to the new one, from the reference's members.

**Test.** `test_the_error_in_a_long_window_is_the_spread_of_the_rate` in `tests/search/test_advised_rates.py`.
