# Semicolons in a text cell decided the separator

**Found by** the suite.

**How it showed.** A plain CSV file was refused, since its first row was taken for a header. test_offline_cuts.py failed for that
about one run in thirty (T3).

**Cause.** The first separator that fitted at all was taken.

**Fix.** A layout is dropped if its header is a row of numbers in another layout's table.

**What failed or was turned down.** Ranking by standard names would prefer spaces for a header like `Event time,charge`.

**Cost.** None.

**Test.** tests/client/test_csv_layouts.py: `test_a_text_cell_does_not_decide_the_separator`.
