# A float added to `time` less an int64 column was rounded

**Found by** the tester of the fixes to searches and live time.

**How it showed.** `time - cable + tof` was rounded to 256 ns without a word, which gave 31 pairs for 22. So were `-time + tof`, `seconds * 1 s + tof`,
a second column of dates or a near's time beside a float, and `time % 12.5 ns`.

**Cause.** Only the column `time` counted as a date, and only until anything as wide as int64 was taken from it. No type can tell `cable` from `start`.

**Fix.** The values decide. The compiler lists each integer that `+`, `-`, `%`, `//`, `min` or `max` turns into a float. The plan makes each an event check,
like a table's keys: the search is refused if the integer is beyond 2^53 for any event in reach. An integer of several events is judged as if they were one,
which keeps a date a date, and a difference of dates small.

**What failed or was turned down.** A check where the value is converted sees only the rows that the sketch leaves open, so its verdict would change with
compaction. Carrying an exact integer beside the float would still round in a result's column, and would change the order of sums on which the sketch's estimates rest.

**Cost.** One more scan for each such sum. The sketch mostly settles it from its ranges, and without one it reads the integer's columns. A column of dates that is 0
for some events is refused even if a cut drops those, and so is `time % period` for a float. `(...) * 1.0` accepts the rounding. A node of 0.6.0 does not check.

**Test.** tests/search/test_exact_numbers.py: the last three. tests/unit/search/layouts_test.cc: `AgreeOnWhetherATimeIsRounded`.
