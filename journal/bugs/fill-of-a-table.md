# A half-written HDF5 table loaded its fill value

**Found by** the list for 0.9.0, B59.

**How it showed.** Events loaded with an energy of -999 MeV.

**Cause.** Only arrays were compared with their fill value, and only plain ones.

**Fix.** One function checks every number of an array or a table, through nested records.

With the default fill no fix exists (N6): a file whose values were never written and one whose values are 0 are the same to the byte.

**Test.** `tests/client/test_all_metadata.py`.
