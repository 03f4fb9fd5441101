# Files that were appended to or joined lost rows or swapped columns

**Found by** the tester of files.

**How it showed.** NumPy's second header passed for a comment, a short first table for titles, and an Arrow stream ended at its
first end mark.

**Cause.** Lines were passed over unless they matched narrow patterns, and nobody checked that a reader reached the file's end.

**Fix.** A row of numbers above the header is refused under any separator. A comment as wide as the header is refused if the
header is a comment too or shares a name with it. A stream must end where its file does. Parquet, Arrow and ROOT files joined by
`cat` had the same fault, and are refused (sources/joined.py).

**What failed or was turned down.** Walking an Arrow file's messages fails on files from Polars, and searching the whole file for
a joint would read it twice, so the footer's list of batches is read. Joined HDF5 files passed until a tester showed that half the events were left out; now the signature is sought where the superblock says that the file ends.

**Cost.** A comment with exactly as many words as a commented header has columns is refused.

**Test.** tests/client/test_csv_layouts.py: `test_numpy_appends_another_table`, `test_a_first_table_is_no_title`,
`test_a_row_of_dates_is_no_comment`. tests/client/test_whole_files.py: `test_files_that_were_joined_are_refused`,
`test_so_are_hdf5_files_though_a_record_may_be_one`, `test_a_stream_needs_its_end`.

**Links.** A later tester found that an external link into joined HDF5 files still loaded only the first, since only the named file was checked. A link's target is now checked too (`test_so_is_a_link_into_joined_files`). The sources of a virtual dataset are not.
