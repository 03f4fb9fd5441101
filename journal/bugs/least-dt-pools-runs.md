# A long run gave a short one the least `dt`'s live time

**Found by** a tester of the new live time.

**How it showed.** A run of 40 s had 32 s for 28, beside one of 10,000 s.

**Cause.** The 0.1% were of the whole scope.

**Fix.** Each cell chooses for itself.

**Tests.** `test_a_short_runs_live_time_is_its_mean_over_dt_beside_a_long_run` in `tests/search/test_rates_of_uneven_pairs.py`.
