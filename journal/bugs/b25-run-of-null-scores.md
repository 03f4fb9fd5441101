# A run of null scores had a rate of 0

**Found by** the list for 0.9.0, B25. A friend had only nulls for run 2, and `rates` gave 0 Hz for 10.

**Cause.** The check asked whether the run had the column, not whether it had a value.

**Fix.** It searches for a value: in the first 256th of each run, and then in all of those that had none.

**Cost.** One or two more searches for each friend's column that rates read.

**Tests.** `test_a_run_whose_scores_are_all_null_is_refused` in `tests/search/test_calibrated_rates.py`.
