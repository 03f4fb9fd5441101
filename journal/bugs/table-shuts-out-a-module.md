# A table by run and module shut one module out, unnoticed

**Found by** the author of [live time by value](../decisions/live-time-by-value.md), in a drawn search.

**How it showed.** With a gain by run and module that `efficiency` named, no `parts`, and one cell of NaN, the rate was 7.5 Hz for 10. With a negative cell and `by="module"`, the rewrite was wrong where 0.9.0 had been right.

**Cause.** Odd cells were judged for each part. Without `parts` the other module's cell kept the whole run live, and its events passed for witnesses.

**Fix.** If such a cell holds for only some values of a key that is no part, live time is refused. The cure is to list the column in `parts`, which gives the right rate.

**Test.** `test_a_table_shuts_out_no_module_unnoticed` in `tests/search/test_calibrated_rates.py`.
