# `corrow runs` crashed on a live run without recorded time

**Found by** the tester of clients and connectors.

**How it showed.** A traceback for everybody between `open_run` and the first events.

**Cause.** Its null start and end were formatted as times.

**Fix.** They are left blank.

**Cost.** None.

**Test.** tests/client/test_saved_searches.py: `test_runs_lists_a_live_run_without_any_time`.
