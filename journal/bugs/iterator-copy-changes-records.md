# The copy of a generator's table changed its values

**Found by** the tester of the fixes to writes and files.

**How it showed.** A Polars frame of objects got their addresses as raw records, and a masked array of objects lost its mask.
`array.array` and pandas' Arrow columns were not copied at all.

**Cause.** The copy for [reused buffers](silent-slips.md) converted Polars frames by a path of its own, past the refusal of
objects.

**Fix.** It goes column by column, through the same conversion as any table, and copies whatever can copy itself.

**Cost.** None.

**Test.** tests/client/test_python_columns.py: the three tests of generators.
