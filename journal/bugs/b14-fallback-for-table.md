# A table's fallback doubled a rate

**Found by** the list for 0.9.0, B14. `where(isnan(scale), 1, scale)` gave 20 Hz for 10.

**Cause.** Live time added "the table is a number" for every look-up, even in a branch that was not taken.

**Fix.** [Judging by value](../decisions/live-time-by-value.md) adds nothing to the cut.

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
