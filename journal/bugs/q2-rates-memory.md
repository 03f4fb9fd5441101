# One call for rates took all of a gateway's memory

- **Found by** the analysis tester.
- **Seen:** `rates(by="channel", per="10 min")` for 1,000 channels and 60 days took a node past 4 GiB.
- **Cause:** the limits counted values and intervals, but not their product, and the gateway held several JSON objects for each such row. Also, values were counted only within one batch of pairs,
  so a column with millions of them filled the tallies before the report refused it.
- **Fix:** values times rows has a limit of 500,000. Each worker checks it as values turn up, and the gateway as tallies come in. Counts are plain lists, and a gateway admits a million rows of rates at once.
  Live times that are too much for one sweep are asked for in halves, so "Split the sweep" no longer reaches a caller who made none.
- **Cost:** calls of 500,000 to about a million rows, which took over a gigabyte, are now refused. A gateway takes at least 14 calls with `by` at once, and then asks to try again.
- **Tests:** tests/search/test_rates.py, `test_values_times_intervals_have_a_limit` and `test_values_that_are_too_much_for_one_sweep...`.
