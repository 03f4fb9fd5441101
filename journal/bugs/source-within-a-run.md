# A source in a third of a run made outages of the rest

**Found by** a tester of the new live time.

**How it showed.** `scan --off` took 1,900 ordinary gaps out, and a rate was 50% too high.

**Cause.** A part's limit went by its quietest run, but within a run by the busiest quarter of the time.

**Fix.** It goes by the longest gaps that lie as random ones do: in three neighbouring octaves, with 25 in each. Their fall gives the mean gap of the quietest stretch.

**Cost.** A census has the gaps' lengths and not their order. So some 150 trips in one run, of very mixed lengths, look like a quiet stretch, and the part's limit is then up to `longest_gap`. A quiet stretch of fewer events is still refused as outages.

**Tests.** `test_a_source_in_a_part_of_a_run_makes_no_outages_of_the_rest` in `tests/search/test_calibrated_rates.py`.
