# The check of the volume pooled all runs

**Found by** the author of the check.

**How it showed.** One run whose pairs crowded, or that alone had many muons, was lost among the others, and its rate was 25% low.

**Cause.** Probes took places from the whole scope, and only their totals were compared.

**Fix.** A probe takes a place from its own run or interval. Each of those is tested, and so are its twos, fours and so on up to the whole.

**Tests.** `test_one_run_among_many_is_checked_by_itself` in `tests/search/test_rates_of_uneven_pairs.py`.
