# Time that a table shuts was still live under other forms of a cut

**Found by** the tester of the fixes to searches and live time.

**How it showed.** `1 < energy / gain < 8`, `not energy * gain < 1` and a gain of -1 gave 600 s for 540.

**Cause.** The fix for [Q12](q12-table-zero-by-place.md) asked of each comparison alone whether it could pass at 0.

**Fix.** The member's whole cut is tried with the table at 0, a quotient as each infinity and NaN, and the table's negative values
with energies of 0 or more.

**Cost.** None.

**Test.** tests/search/test_live_time_runs.py: `test_a_table_shuts_however_the_cut_uses_it`.
