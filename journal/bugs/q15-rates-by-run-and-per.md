# Rates by run and interval had no live time

**Found by** the tester of analyses.

**How it showed.** `live` was 0 and the rate NaN in every row.

**Cause.** The row was looked up after `run` had been added to it, and so as a run's.

**Fix.** It is looked up by its own keys.

**Cost.** None.

**Test.** tests/search/test_live_time_runs.py: `test_rates_go_by_run_and_interval`.

**The original case still fails, and is itself wrong.** It expects exactly 100 s for each run, but one interval declared for several runs is divided at each
run's first event, so run 1 has 100.02 s, with or without `by`. The test here has an event at each edge, and so can expect the exact figure.
