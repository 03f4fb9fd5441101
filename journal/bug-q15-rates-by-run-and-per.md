# Rates by run and interval had no live time

**Found by** the tester of analyses.

**How it showed.** `live` was 0 and the rate NaN in every row.

**Cause.** The row was looked up after `run` had been added to it, and so as a run's.

**Fix.** It is looked up by its own keys.

**Cost.** None.

**Test.** tests/search/test_live_time_runs.py: `test_rates_go_by_run_and_interval`.
