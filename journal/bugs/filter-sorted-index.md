# `filter` kept wrong rows for a frame sorted by an unnamed index

C5 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** A mask made after `sort_index` on the delayed times was applied by position.

**Cause.** Any rising index without a name was taken for the rows' order.

**Fix.** It must also equal some column in the rows' order, or count them from 1.

**Cost.** Other such masks need `to_numpy()`.

**Test.** tests/client/test_reused_results.py, `test_an_index_without_a_name_must_fit_the_rows`.
