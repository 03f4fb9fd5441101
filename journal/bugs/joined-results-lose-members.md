# A fetch from joined singles and pairs left out the delayed events

C3 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** There was no error, though the addresses were in the file.

**Cause.** The members came from the first result's search alone.

**Fix.** Rows that lack a member, or have one that the search lacks, are refused.

**Cost.** Such results are fetched one by one.

**Test.** tests/client/test_reused_results.py, `test_joined_singles_and_pairs_are_not_fetched`.
