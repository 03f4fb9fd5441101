# An HDF5 group could not be a lookup table, and a title passed for a CSV file's header

**Found by** the tester of clients and files.

**How it showed.** "list index out of range"; and a refusal of any file whose comment had as many commas as its header.

**Cause.** An array's groups were taken for its heading. Between rows of equally many words, the earliest won.

**Fix.** Only a spelling of the name is a heading. A comment is the header only if no plain row could be, and the names that `--set` reads count as standard ones do.

**Cost.** None.

**Test.** tests/client/test_table_headings.py: `test_an_hdf5_group_is_a_table`. tests/client/test_csv_layouts.py: `test_a_title_with_as_many_cells_is_no_header`.
