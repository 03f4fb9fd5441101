# A search lost a part's pairs unless it spelled `==` just so

**Found by** a tester of the new live time.

**How it showed.** With module 2 off, `delayed.module - prompt.module == 0` counted none of module 1's pairs.

**Cause.** Whether pairs lie in one part went by one form of the cut, and now decides what every output drops.

**Fix.** Any other form is proved by value: for each part, no delayed event of a lower or higher one can pass.

**Tests.** `test_pairs_lie_in_one_part_however_that_is_spelled` in `tests/search/test_calibrated_rates.py`.
