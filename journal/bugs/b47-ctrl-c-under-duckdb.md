# Ctrl-C under DuckDB did nothing

**Found by** the list for 0.9.0, B47. The search kept the nodes' cores.

**Cause.** The list's guess was that DuckDB looks for an interrupt between batches, so passing on the empty ones would do. It did not: DuckDB 1.5.1 read all 16 batches of a test stream after Ctrl-C, with 0, 1 or 100,000 rows in each. Meanwhile no Python runs on the main thread.

**Fix.** The scan learns of the signal through Python's wake-up descriptor, and fails at the next message.

**Cost.** That descriptor stays set. A program with its own, as under asyncio's signal handlers, keeps it and the old behaviour.

**Tests.** `test_ctrl_c_ends_a_search_that_duckdb_waits_for`.
