# Untyped nulls rounded large integers

F2 of the list for 0.8. A test of the fixes to friends found it.

**How it showed.** In `add_columns`, `ticks = where(isnan(fine), rough, fine)` rounded `rough` if `fine` had only nulls without a type.

**Cause.** The client reads such a column, as it does an empty one of a CSV file, as float64. That made the step a float. And a row with a null skipped the check that refuses a rounded integer, which a row with NaN gets.

**Fix.** A float column that steps read, and that is null throughout the call, is sent as uint8, which gives way to any other number. The cluster can't do this, since it sees one batch at a time.
Columns that lead to `run` or `event` stay floats, since those take no null. If the column does have floats, or the client is old, a result that is a rounded integer is now refused, as it is for NaN.

**Wrong turns.** Bool gives way too, but `~` and `|` would turn its nulls into values. With uint8, `fine != fine` was refused as a mistake; in a step it now means `isnan(fine)`.

**Left.** Beside real floats, `where(isnan(fine), rough, fine) - offset` still rounds `rough` without a word. Sending such rows through a load's exact arithmetic was tried, and dropped: with NaN it rounds there too, in any load.

**Tests.** `tests/friends/test_corners.py`.
