# Live times and sweeps answered where a count was refused

- **Found by** the tester of leads.
- **Seen:** made-up figures for a table with a missing key, from `live_time` and from a sweep's later searches. A later search's quantity could also take a column's name.
- **Causes:** live time has its own `run`, which never checked keys. A family had only its first search's tables and quantities.
- **Fix:** live time checks the reach of its rows, and of every moment that it measures. Searches whose tables are `by` different things don't share, and a family checks all its searches' quantities.
  A refusal of shared work ends in "Split the sweep.", so the client finds the search that it is for, and names that one.
- **Left:** a node that still runs 0.5.0 does not check for live time. The count that goes with that live time is refused on either release.
- **Tests:** `MissingKey` in tests/unit/search/layouts_test.cc; tests/unit/search/sweep_sharing_test.cc; tests/search/test_sweeps.py, `test_the_search_that_lacks_a_key...`.
