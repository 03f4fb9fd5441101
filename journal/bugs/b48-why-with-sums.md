# `why` refused arithmetic on a near's columns

**Found by** the list for 0.9.0, B48.

**Cause.** Each stage checked all the search's sums for large integers, though the early stages have no nears.

**Fix.** Those stages leave out the sums that read a near.

**Cost.** None.

**Tests.** `test_arithmetic_on_a_nears_columns_has_its_reason`.
