# A table of limits by place shut a region whose time stayed live

**Found by** the tester of analyses.

**How it showed.** Under a veto by distance, `energy > limit` with limits of 0 and 9999 by radius gave 15.9 Hz for 20.4. So did limits of 1 and 9.

**Cause.** The events were asked only about tables whose values differ tenfold, which means nothing for a limit or an offset. Formulas by place were never checked.

**Fix.** For each table or formula by place in a member's cut, the sampled events are sorted by its value. Live time is refused if, for over 3% of them, ten times fewer pass than
would at its other values. [A later fix](changing-cut-still-live.md) replaced this check.

**What failed or was turned down.** Giving every such cut to the check by cells refuses an energy that truly keeps to the walls. It would also renumber that check's counts,
which nodes of 0.6.0 share during an upgrade.

**Cost.** Such a live time tries the cut up to eleven more times on the sampled events. A selection of which under 20 sampled events pass is not judged.

**Test.** tests/search/test_live_time_places.py: `test_a_limit_or_offset_by_place_that_shuts_a_place_is_noticed`, and the one after it.
