# Rates of 16,384 parts filled their gateway, and ran on after a cancel

**Found by** the list for 0.9.0, B91. A lead had the same with 1,000 modules and 200,000 intervals.

**Showed as** 60 MB more each second, without end.

**Cause.** Each part got a question with its own copy of the list of all parts that it needs. Nothing looked at the cancel until all were made.

**Fix.** Questions that need the same parts share one list. If no part needs an outage that another does not, all have the same live time, and the search is asked once. The gateway's own work is on the request's [meter](../decisions/the-meter.md).

**Cost.** None. Parts that do have outages of their own still take a search each.

**Test.** `test_parts_that_all_need_each_other_have_one_live_time` and `test_rates_that_would_take_minutes_end_at_a_cancel_or_their_clients_exit` in `tests/limits/test_large_searches.py`.
