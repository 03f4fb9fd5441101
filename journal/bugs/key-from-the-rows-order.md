# A key from the rows' order swapped tied events

From the list for 0.9.0, B3 and N5. It had only been written into the manual.

**Cause.** The key was believed, though another column had changed places among events of one time.

**Fix.** A reprocessing is refused if most of a column's changed values are such trades. [The decision](../decisions/sets-of-numberings.md#what-no-rule-can-show) says what is left, and why.

**Cost.** With a key, all columns are compared. A true key beside a column that follows the rows is refused too, since the rows are the same.

**Test.** `test_a_key_from_the_order_of_the_rows_is_refused_when_another_column_shows_it`.
