# A second list of runs hid a missing run

C9 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** `runs=[1, 99]` was refused alone, but not beside `good_runs` or `--runs`.

**Cause.** The cluster saw only the intersection.

**Fix.** The client checks the single runs of both before it intersects them. `--runs` is now one more good-run list.

**Cost.** One request for the runs of each snapshot, where lists are combined.

**Test.** tests/client/test_reused_results.py, `test_a_second_list_hides_no_missing_run`.
