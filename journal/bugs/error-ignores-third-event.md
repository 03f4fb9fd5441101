# A rate's `error` ignored a shared third event

**Found by** a tester of the new live time.

**How it showed.** Under `pick = "all"`, rates scattered by 4.3 Hz, and `error` was 0.84.

**Cause.** The sample had only the two members, and single events had none.

**Fix.** The third event is sampled too. Rows that share a member and a third are taken off once, by inclusion and exclusion.

**Cost.** Rates of single events with such a near take one more pass, and are refused until `finalise`.

**Tests.** `test_the_error_is_the_spread_of_rows_that_share_a_third_event` in `tests/search/test_rates_of_uneven_pairs.py`.
