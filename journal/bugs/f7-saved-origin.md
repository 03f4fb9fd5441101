# A saved result named another search

**Found by** the tester of files.

**How it showed.** Four ways: a frozen good-run list ([F5](f5-options-not-narrowing.md)), shared lists
([F6](f6-shared-search.md)), an interrupted CSV file beside a newer description, and a full mask read from ROOT as null.

**Cause.** The CSV's description was replaced before its rows. The rule for nulls in ROOT files of 0.4.0 was applied to all files.

**Fix.** The old description is deleted before the rows are renamed, and the new one appears last. A ROOT file with near columns
always has `corrow_types`, which turns the old rule off.

**What failed or was turned down.** A checksum of the rows in the description would refuse CSV files that people have cut by hand.
A ROOT file that 0.5.0 saved with a full mask and no count can't be told from one of 0.4.0, and still reads as null.

**Cost.** An interruption between the renames leaves rows without a description.

**Test.** tests/client/test_saved_searches.py: `test_an_interrupted_csv_file_has_no_description_of_other_rows`,
`test_a_full_mask_comes_back_from_root`.
