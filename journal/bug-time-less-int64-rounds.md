# A float added to `time` less an int64 column is rounded (open)

**Found by** the tester of the fixes to searches and live time.

**How it showed.** `time - cable + tof` is rounded to 256 ns without a word, which gave 31 pairs for 22.

**Cause.** A time stops counting as one since 1970 when anything as wide as int64 is taken from it.

**Fix.** **None yet.**

**What failed or was turned down.** The type can't tell `cable` from a second time, and refusing both would refuse `time - start +
tof`, which is right. The columns' ranges in the snapshot could tell; that has not been tried.

**Cost.** None.

**Test.** tests/search/test_exact_numbers.py: `test_a_float_is_not_added_to_a_time_less_a_small_integer` is expected to fail.
