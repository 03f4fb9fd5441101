# Untyped nulls rounded large integers

F2 of the list for 0.8. A test of the fixes to friends found it.

**How it showed.** In `add_columns`, `ticks = where(isnan(fine), rough, fine)` rounded `rough` if `fine` had only nulls without a type.

**Cause.** The client reads such a column, as it does an empty one of a CSV file, as float64. That made the step a float. And a row with a null skipped the check that refuses a rounded integer, which a row with NaN gets.

**Fix.** A float column that steps read, and that is null throughout the call, is sent as uint8, which gives way to any other number. The cluster can't do this, since it sees one batch at a time.
Columns that lead to `run` or `event` stay floats, since those take no null. If the column does have floats, or the client is old, a result that is a rounded integer is now refused, as it is for NaN.

**Wrong turns.** Bool gives way too, but `~` and `|` would turn its nulls into values. With uint8, `fine != fine` was refused as a mistake; in a step it now means `isnan(fine)`.

**Tests.** `tests/friends/test_corners.py`.

## Beside real floats

**How it showed.** `where(isnan(f), big, f) - offset` gave 0 for 49, in loads and friends, also in 0.7.0. So did `big + f - offset`, and a comparison or function of either.

**Cause.** A step that gives a float worked in float64 from its first float on, and only its result was checked for lost digits. A search refuses such a sum, by `Program::conversions`.

**Fix.** The same conversions now say in which rows an integer is rounded. There, each sum, choice and remainder is worked out in 113 bits, and what reads it gets the nearest float64. Rows with nulls go the same way.
A value that only differs in its last bits is kept, so a file that was loaded rightly gives the same bits again.

**Options.** Refusing, as a search does, would have refused `time + tof`, which 0.7.0 loads as well as a float can. Using 113 bits for every row would change stored values and slow every step.

**Cost.** One more pass over each 64-bit integer that meets a float in a step, and slow arithmetic for the chunks in which one is rounded. A dry run of a million such rows took 1.6 s, against 0.4 s in 0.7.0, once and on a busy machine.

**Left.** Inside a number that leads to `time`, a comparison of such a sum still sees it rounded. As a step of its own it does not. And `a = big + f` is a float64, so a later `a - offset` lacks the digits. Both have expected failures.

A tester found that the first fix missed `big + f > offset`, whose sides have the same float64, and kept a number where the truth is NaN. Both are mended.

Of 258 drawn steps, 0.7.0 gave 91 wrongly. All now agree with fractions, and the other 167 keep their bits.

**Tests.** `tests/friends/test_large_integers.py`, `Derivation.AFloatRoundsNoLargeIntegerBesideIt`.
