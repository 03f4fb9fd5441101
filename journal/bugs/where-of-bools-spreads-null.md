# `where()` of two bools was no bool

Found by a tester who read the code behind the promises.

**How it showed.** With `bad = where(module == 1, bad_a, bad_b)` of a friend's sparse bools, `~bad & (energy > 1)` dropped the events without a value. `not bad and energy > 1` kept them.

**Cause.** `where()` gives an integer, so the rule for `&`, `|` and `~` of bools passed it by.

**Fix.** Those operators ask what `where()` chooses from. Its own type stays an integer, since a column that a step makes with it would otherwise change its type between releases. The sketches already allowed that it may be a bool.

**Cost.** As a value, `~` of such a choice is now true or false, where it was -1 or -2.

**Test.** `test_a_bool_that_where_chooses_is_a_bool` in `tests/search/test_odd_values.py`. The reference there had the same mistake.
