# A count covered more time than its live time

**Found by** the list for 0.9.0, B3. With module 2 off for half a run, `count` over `live_time` gave 2 Hz for 1. Only `rates` was right, and the manual said so.

**Cause.** The gateway worked out the needed parts, and told only the searches for rates.

**Fix.** `needed_parts` runs when any search is parsed, and `part_cuts` applies it to every output. Live time takes the same sets. They no longer depend on `by` or `efficiency`, which a count lacks.

**Cost.** A plain search loses the pairs in that time. Such a search is refused in mid-upgrade.

**Tests.** `test_a_count_needs_the_parts_that_its_live_time_does` in `tests/search/test_drawn_tables.py`; `test_quality.py`, whose model had the old rule.
