# Units in a comment or in capitals were ignored

**Found by** a tester's lead.

**How it showed.** A table headed `ZMAX_CM`, or with the comment `# k [cm]`, was taken in the millimetres that its search gave it. A load took `# energy in keV` for MeV.

**Cause.** A comment counted only if it had a cell for each column, and a length in a heading only in lower case.

**Fix.** `sources/csv_comments.py` finds a unit in brackets or after `in`, `:` or `/`, and gives it to the columns named before it. After words like `lengths` or `units` it holds for all that it could measure. Loads and tables then refuse as they do for other stated units. Any unit that ends a heading counts against a table's `unit` of the same kind.

**What failed or was turned down.** `E_CM` in GeV has no length in it, so a bare ending of another kind than `unit` is passed over. `live time (s): 3600` states a value, and no column's unit. Free prose can't all be read: a comment that names its column in other words is still missed.

**Cost.** Such files need `--set` or `unit`.

**Test.** tests/client/test_table_headings.py, from `test_a_unit_in_any_spelling_counts_against_another_of_its_kind`; tests/client/test_csv_layouts.py: `test_a_unit_in_words_must_be_converted`.
