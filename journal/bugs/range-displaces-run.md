# A range of runs displaced a table's column `run`

**Found by** the tester of clients and files.

**How it showed.** With the columns `run,k,run_first (calib),run_last (calib)`, each run got another run's value.

**Cause.** The range became the key, and `run` was dropped unread.

**Fix.** Where an axis has a column of its own beside its two ends, each row's key must lie between them. Otherwise the file is refused.

**What failed or was turned down.** Preferring `run` would be wrong for a calibration that is taken in one run and holds for a range.

**Cost.** A table whose calibration run lies outside its range needs another name for that column.

**Test.** tests/client/test_table_headings.py: `test_a_range_does_not_displace_the_rows_own_run`.
