# A map's NaN hours stayed live

**Found by** the list for 0.9.0, B18. A table by time and radius that was NaN for 50 s gave 7.5 Hz for 10.

**Cause.** There was a rule for tables by time alone, and one for tables by run, but none for this.

**Fix.** [Judging by value](../decisions/live-time-by-value.md): a map stands for the range of its cells at each time.

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
