# Five silent misreadings

**Found by** the tester of files.

**How it showed.** Decimal edges were one float too high, a Feather index vanished, `--skip X` was ignored, TOML dropped
nanoseconds, and a frame inside a frame was left out.

**Cause.** Arrow's cast of decimals; a step that only Parquet had; choosing after lowering; a test after truncation; and taking
all of a frame's children for bookkeeping.

**Fix.** Python rounds the decimals. Arrow files share Parquet's code for ranges. A column answers to its heading too. The TOML is
parsed once more with later digits moved into view. A frame's groups other than `meta` are walked.

**Cost.** An Arrow file with a named range is read twice, to count its rows. It gains a column, so repeating its load conflicts.

**Test.** tests/client/test_table_headings.py, tests/client/test_whole_files.py, tests/client/test_csv_layouts.py,
tests/client/test_saved_searches.py and tests/client/test_hdf5_meanings.py: the tests of decimal edges, named ranges, either
spelling, unquoted times and nested frames.
