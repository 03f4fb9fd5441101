# A resumed search could ignore its timeout

**Found by** CI, before 0.10.0 was released.

**Showed as** a search with a timeout of 8 s that went on for 15 minutes, after four nodes of seven were destroyed.

**Cause.** The client asks for a resumed search's entries with `explain`, and sent the rows' cursor with that. The answers bear the cursor of the start, and the client takes a cursor other than the request's for progress. So each new try counted as progress. In 0.9.0 only a result in parts asked so.

**Fix.** That request has no cursor.

**Cost.** None.

**Test.** `test_a_resumed_search_gives_up_if_its_entries_are_out_of_reach` in `tests/search/test_scopes.py`.
