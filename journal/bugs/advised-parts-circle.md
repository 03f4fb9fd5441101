# The advised `parts` went in a circle

A part of R3 of the list for 0.8, found by a test of the fix of E14.

**How it showed.** A veto by module read a friend's bool that had a gap. The refusals advised `parts="tag"` and `parts="module"` in turn.

**Cause.** Another column was kept from replacing the parts only if a veto alone missed its events. Here the members missed them too.

**Fix.** `parts` is not advised if a veto reads a column of the pair that the new parts would lack. The advice is then `times`. It costs nothing.

**Test.** `test_the_advice_for_a_gap_in_a_friends_tag_has_an_end` in `tests/search/test_advised_rates.py`.
