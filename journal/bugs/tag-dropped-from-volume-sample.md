# The volume was checked by pairs that a tag had dropped

**Found by** a tester, as a lead.

**How it showed.** With a class or near by position that selects the pairs, the true `volume` was refused, and a wrong one was taken.

**Cause.** The sample left out every look by position, and not only those that veto.

**Fix.** The gateway names the classes and nears that live time takes as vetoes. The others stay.

**Tests.** `test_the_check_goes_by_the_pairs_that_a_tag_by_position_leaves` in `tests/search/test_rates_of_uneven_pairs.py`.
