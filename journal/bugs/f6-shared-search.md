# Results and streams shared the caller's lists

**Found by** the tester of the client.

**How it showed.** Changing a veto for the next search rewrote the search of earlier results, and of streams not yet read.

**Cause.** Only the outer dict was copied.

**Fix.** A query copies its search and options whole. `Result.search` is a copy too, and a sweep copies what a generator yields.

**What failed or was turned down.** `deepcopy` is slow on scopes of 50,000 intervals, and a round trip through JSON would change
the forms in `Result.search`.

**Cost.** One pass over the search for each call.

**Test.** tests/client/test_saved_searches.py: `test_changing_a_search_afterwards_changes_no_answer`.
