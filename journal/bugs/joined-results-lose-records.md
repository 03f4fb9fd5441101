# A fetch with `around` from joined results left records out

**Found by** the tester of clients and files.

**How it showed.** Two days' results were joined into one file, which kept the first one's snapshot. With `around`, the second day's members were missing, and nothing said so.

**Cause.** The table's times became windows on that snapshot, and whatever lay in them was fetched.

**Fix.** Each member must be in the snapshot, with the table's time and record. That also covers results from before and after a reprocessing.

**Cost.** A sort of the members, and for a part one more search for those that an earlier part fetches.

**Test.** tests/client/test_other_events.py: `test_results_of_two_snapshots_that_were_joined_lose_no_record`.
