# `# energy (in keV)` was ignored, and `# Time: 300 [s]` refused a right file

**Found by** a tester of the clients.

**How it showed.** The first loaded keV as MeV, as did `# energy_unit = keV` and `# energy is expressed in keV`. `# position (x, y, z) in cm` was ignored too, and so was `# values in cm` above a table with bins in metres.

**Cause.** After a bracket, `in` was taken for an unknown unit. A value was looked for only after the unit. A general unit was left to a table's bins even if their heading gave another.

**Fix.** `sources/csv_comments.py` reads those forms, and a label with just a number before its unit is no column. A general unit is left to the bins only if it may be theirs, and `values` names a column `value`.

**What failed or was turned down.** A range, as in `# energy: 0 to 3000 [keV]`, may describe the column, so it still counts. `# values in cm` above bins in cm and a column of another name may speak of the bins, and is taken so.

The tester of this fix found that it had broken two forms. `# source position (r, z) in cm` was refused, since any bracketed list counted as columns; now only one of x, y and z does.
And `# energy: 0..3000 [keV]` was ignored, since the range passed for one number.

**Open.** `# energy: 1 [keV] per count` is ignored, as it reads like `# Time: 300 [s]`. `# Energy (in keV) of the source: 662` refuses a right file. Both have a test that is expected to fail.

**Cost.** Such files need `--set` or `unit`.

**Test.** tests/client/test_csv_layouts.py, from `test_a_unit_in_words_must_be_converted`; tests/client/test_table_headings.py: `test_bins_with_their_own_unit_do_not_take_that_of_the_values`.
