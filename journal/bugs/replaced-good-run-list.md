# A replaced good-run list still cut

**Found by** a tester. A result's search with a longer list, or none, kept to the old list's runs.

**Cause.** The result held the list's runs as if they were the user's `runs`.

**Fix.** It holds the user's own `runs`, as it did `times`.

**Cost.** In a result of 0.9.0 the two can't be told apart, so its `runs` stay.

**Tests.** `test_a_good_run_list_is_replaced_whole`.
