# A sweep of rates counted pairs outside the recorded time

**Found by** a tester. With falling thresholds a sweep gave 20 Hz for 10, where the single call is refused.

**Cause.** Searches that differ only in limits on energy share one live time. Its plan kept the first search's cuts, and only those were tried on the unrecorded events.

**Fix.** The shared plan has the loosest `prompt` and `delayed`, as for counts. If that is refused, the sweep is asked for in halves, which ends at the search that is to blame.

**Cost.** None.

**Tests.** `test_any_search_with_members_outside_the_recorded_time_is_refused`.
