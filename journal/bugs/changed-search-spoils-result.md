# Changing `result.search` changed the result's own

C6 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** `compare` gave the step `filter` to pairs that `where` had dropped.

**Cause.** The copy was cached, so all callers shared it.

**Fix.** Each use makes a copy.

**Cost.** A program that edits it must keep it in a variable.

**Test.** tests/client/test_reused_results.py, `test_changing_the_search_leaves_the_result_alone`.
