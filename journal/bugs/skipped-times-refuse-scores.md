# `add_columns` refused right tables for a skipped `time`

**Found by** the tester of [the fix to scores](scores-of-an-old-numbering.md), which caused it. It was never released.

Times in ticks were refused as lying in 1970. Times from before a correction were refused because some were other events' by chance, as 25 in a million are at 1 kHz and 25 ns. A date after 2262 escaped as Arrow's error.

**Cause.** The times of every table were looked up, even where the run had only ever had one numbering.

**Fix.** Times count only in a renumbered run, or in a table that names another dataset. Those before the snapshot's start are not looked up. Honouring `skip` would not do: every table with times has to skip them.

**What is left.** In a renumbered run one such chance still refuses, until the column is taken out of the table.

**Test.** The two `test_skipped_times_…` in tests/friends/test_other_events.py.
