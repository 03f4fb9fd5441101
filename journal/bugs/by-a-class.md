# A histogram `by` a class was refused

A lead of the list for 0.8, from reading the code.

**How it showed.** `by="muon"` was refused for naming no column, though a quantity that stood for the class was taken.

**Cause.** The name was put in backticks, which mean a stored column, unless it was a quantity or a table.

**Fix.** A class is taken by its name too, for histograms and rates, and its window counts towards the search's reach. It costs nothing.

**Tests.** `test_by_a_class` in `tests/search/test_parted_histograms.py`, and `test_rates_by_a_class_are_those_of_its_two_cuts` in `test_advised_rates.py`.

**A test of the fix** was the suite: the first fix let a class hide a column of its name. The gateway now takes the class only if there is no such column.
