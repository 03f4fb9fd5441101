# An RNTuple's late array loaded against the wrong events

**Found by** the tester of files.

**How it showed.** Event 5 got the direction of event 3.

**Cause.** Reading one cluster, uproot pads a late column by entries where it should by elements.

**Fix.** A fixed array that was added part way is refused by name.

**What failed or was turned down.** Reading from the first entry each time is unbounded in memory, and correcting uproot's records
would go wrong once uproot is mended.

**Cost.** Such a field must be skipped, or loaded through Python.

**Test.** tests/client/test_root_gaps.py: `test_an_array_that_was_added_late_is_not_misplaced`.
