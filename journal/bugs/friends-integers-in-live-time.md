# Live time overlooked a friend's integer columns

E14 of the list for 0.8, found by a test of friends.

**How it showed.** With `prompt.cell == delayed.cell`, the rate was half the truth if the friend had `cell` for half of the run, and a quarter low if two of four cells fell silent.

**Cause.** Stretches without a value were looked for only in floats, and the census of values skipped every column that may be null.

**Fix.** Both take a friend's integer and bool columns that the search reads. Those that it doesn't read stay out: a friend may have 498 sparse ones, whose gaps say nothing of the detector.
For the same reason such a column joins combinations only if `where` holds it equal.

**Cost.** A scan of those columns, since friends store no presences.

**Test.** `test_a_friends_integer_column_has_silences` in `tests/search/test_advised_rates.py`.
