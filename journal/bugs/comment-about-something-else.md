# A comment about something else refused a right CSV file

**Found by** the tester of the fix for [units in words](units-in-words.md).

**How it showed.** `# run time in hours` and `# k: pe/keV` refused files that 0.6.1 read rightly, and the advice would have stored wrong values. Of `# x in cm` and `# resolution of x in mm`, the last won. A table headed `E_CM` was taken for centimetres.

**Cause.** Any words that ended in a column's name stood for that column, and any `/` began a unit.

**Fix.** A unit counts for the column that labels its clause, or for columns that are named with no qualifier but a few such as `deposited`. Two units for one column are both kept, and the refusal asks for the right one. Dates have no unit. `energies in keV` speaks of a table's bare values only if it opens its line, or says `all`.

**What failed or was turned down.** A list of words that make it another thing has no end, so the list is now of those that don't. No rule tells `electron energy`, which may be the column, from `threshold energy`. Refusing every unit in a comment would refuse ordinary files, so that case stays open.

**Cost.** A comment with another qualifier is ignored, as in 0.6.1.

**Test.** tests/client/test_csv_layouts.py, from `test_a_columns_name_within_another_is_not_that_column`; the last is expected to fail. tests/client/test_table_headings.py, from `test_a_unit_of_something_else_is_not_that_of_the_values`.
