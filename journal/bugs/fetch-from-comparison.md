# A fetch from a saved comparison missed its lost pairs

**Found by** the tester of clients and connectors.

**How it showed.** After a clock correction, `--around` brought other events' records in their place.

**Cause.** The file names the later snapshot, but its lost rows have the earlier one's times.

**Fix.** If a file has lost rows, and the fetch needs more than their own addresses, its events are verified in the later snapshot
as a table's are.

**Cost.** One more search for such a fetch. It is refused if the later snapshot lacks the events.

**Test.** tests/client/test_compare.py: `test_a_saved_comparison_fetches_its_lost_pairs_or_says_why_not`.
