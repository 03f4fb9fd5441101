# A cell of 0 also took out a table's NaN time

**Found by** the list for 0.9.0, B15. `status != 0` gave 30 Hz for 10.

**Cause.** The gate for cells of 0 was written as `not isnan(0 / table)`.

**Fix.** [Judging by value](../decisions/live-time-by-value.md).

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
