# With `pick = "all"`, a rate's error was several times too small

**Found by** the tester of leads.

**How it showed.** Rates scattered five times as widely as their errors.

**Cause.** A pair's rows were taken for independent.

**Fix.** Each pair adds the square of its rows to the variance. It changes the plan, so it waits for `finalise`; until then such
rates are refused.

**What failed or was turned down.** Summing the near's count over the rows is wrong if `where` drops some, and grouping each
batch's rows would depend on where batches end. So the rows are numbered as they pass.

**Cost.** A second number for each cell.

**Test.** tests/search/test_live_time_runs.py: `test_the_error_allows_for_the_rows_that_one_pair_has`.
