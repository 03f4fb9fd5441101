# A gain of 0 stayed live across two cuts

**Found by** the list for 0.9.0, B20. One limit in `prompt` and one in `where` gave 6.7 Hz for 10.

**Cause.** Each cut was judged alone, and each lets an infinity pass.

**Fix.** All clauses are judged together.

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
