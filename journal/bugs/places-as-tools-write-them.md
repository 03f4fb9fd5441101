# Places of records, as CSV, pandas and ROOT write them, were misread

**Found by** the list for 0.9.0, B102 to B104.

**How it showed.** A name kept the space after a comma, and could not be fetched. A first batch without records barred all later ones. A ROOT file could not mix `raw` and `raw_file`.

**Cause.** Only NULs were trimmed, a column of NaN passed for an ordinary one, and an empty `raw` passed for a record.

**Fix.** Names lose their outer spaces, a `raw_file` of floats must have no values, and an empty `raw` beside a name is none.

**Tests.** `test_names_and_missing_records_as_tools_write_them` in `tests/client/test_in_place.py`.
