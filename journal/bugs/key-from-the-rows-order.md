# A key from the rows' order swapped tied events

From the list for 0.9.0, B3 and N5. It had only been written into the manual.

**Cause.** The key was believed, though another column had changed places among events of one time.

**Fix.** A reprocessing is refused if most of a column's changed values are such trades. [The decision](../decisions/sets-of-numberings.md#what-no-rule-can-show) says what is left, and why.

**Cost.** With a key, all columns are compared. A true key beside a column that follows the rows is refused too, since the rows are the same.

**A second attempt** at what is left found no rule. Two tied events have `place` 0 and 1, a float column (9.5, 0) that stays, an integer column that goes from (1, 2) to (2, 1), and energies that are fitted anew.
If the float is the time since the row before and the integer a module, they were swapped. If the float is a position and the integer a rank, they were not. The stored rows, the upload and the request are the same bytes, so any rule is wrong for one.

- Refusing both turns away each recalibration beside a rank, under a true key. Its cure, a reprocessing without the integer column, passes the swap just as well.
- Testing whether the float follows the rows needs a list of the ways in which it might. A position does too, wherever modules are read out in order.
- Asking whether the key counts 0, 1, 2 within each time fails for modules that are numbered so.

Only the owner knows where a column came from, and naming it as `key` is how they say so. `test_a_key_from_the_order_of_the_rows_is_refused_when_only_integers_show_it` is expected to fail.

**Test.** `test_a_key_from_the_order_of_the_rows_is_refused_when_another_column_shows_it`.
