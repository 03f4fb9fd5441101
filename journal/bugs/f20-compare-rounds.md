# `compare` called rounded integers unchanged

**Found by** the tester of leads.

**How it showed.** Counts beyond 2^53 that had passed through float64 gave "0 changed".

**Cause.** Both columns were cast to float64.

**Fix.** Values that are equal as floats and beyond 2^53 are compared exactly.

**Cost.** None.

**Test.** tests/client/test_compare.py: `test_integers_that_were_rounded_to_floats_have_changed`.
