# A trigger mask from a C program loaded as a bool

**Found by** the tester of files.

**How it showed.** 0x80000006 became true.

**Cause.** Any table with `CLASS` was taken for PyTables', and any bit field for its bool.

**Fix.** Only an 8-bit field in a file that PyTables made is a bool, and it is refused if it holds other bits.

**Cost.** PyTables' bools copied into another program's file load as uint8.

**Test.** tests/client/test_hdf5_meanings.py: `test_a_mask_in_a_table_from_c_keeps_its_bits`.
