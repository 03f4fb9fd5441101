# A quotient of `time` was rounded against a column

**Found by** the author of [the earlier fix](quotients-followed-by-text.md).

**How it showed.** `time / 1 s - seconds` and `floor(time / 25 ns * k)` were 250 ns coarse, and were answered.

**Cause.** The other side had to pass 2^53 itself, and a quotient was followed through constant factors only.

**Fix.** It is refused if, for some event, the quotient and both sides are within a factor of two, so that only their last digits are left. It is followed through any factor, but then through no sum.

**Cost.** Against a constant or a table it stays a float. Refusing `time / 1 s > 1767225600` would break common searches for an edge that is 128 ns off.

**Tests.** `ROUNDED` in `tests/search/test_exact_numbers.py`.
