# A gain of 0 stayed live in two clauses

**Found by** the list for 0.9.0, B19. `e > 3 and e < 12` gave 5 Hz, and `3 < e < 12` the true 10.

**Cause.** A quotient was known by its place in the text.

**Fix.** `may_pass` knows it by its terms.

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
