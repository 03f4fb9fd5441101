# A wide, unsorted load took many times `load_bytes`

The client tester loaded a million rows of 300 columns out of order, which took 5 GB. So did 50,000 runs of 250 columns.

**Cause.** The merge held `sort_rows` rows whatever their width. Each batch was split into a table for each run, and each run has its own buffers and schema.

**Fix.** The merge, and the reading of an earlier version, are bounded in bytes. A batch stays one table until its runs are gathered. An upload may have 2 million runs times columns, and is told to split beyond that.

**Cost.** That new limit, which 50,000 runs reach at 40 columns.

**Test.** `tests/ingest/test_load_memory.py`.
