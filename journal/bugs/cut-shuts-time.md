# Time in which a changing cut let nothing pass was still live

**Found by** the tester of analyses.

**How it showed.** `0.9 * peak < energy < 1.1 * peak`, with a `peak` of 0 for a quarter of the time, gave 75 Hz for 100. `run != 2 or energy > 3` beside an upper limit of 2.5 gave 50.

**Cause.** Such time was left out only where that could be proved one test at a time, and the events were asked only about whole runs, with the limits on energy left out.

**Fix.** The events are asked about every cut that has a table by run or time, or a test of those beside other columns. Live time is refused if none passes in a stretch of samples where 50 should,
judged both by all events and by those that would pass at the table's other values. [A later fix](changing-cut-still-live.md) replaced this check.

**What was turned down.** More proofs. `0.9 * 0 <= energy <= 1.1 * 0` can pass, so no proof covers it. And a proof changes the live time's cells, on which nodes of 0.6.0 must agree during an upgrade.

**Cost.** Such a live time reads up to 16,000 events of each run or interval. A stretch that lies between two samples is missed, and so is one in whose samples under 50 events should pass.

**Test.** tests/search/test_live_time_runs.py: `test_a_cut_that_lets_nothing_pass_for_a_while_is_noticed`, and the one after it.
