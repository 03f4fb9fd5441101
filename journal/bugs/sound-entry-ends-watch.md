# A sound `off` entry ended a watch

**Found by** a tester of the new live time.

**How it showed.** Its run was closed or trimmed before the entry's times. The watch died, and searches of other runs were refused.

**Cause.** Every entry was judged on every snapshot, in scope or not.

**Fix.** An entry is judged only if its runs or times are in scope. A watch that began with it goes on, by the key `accepted`, which it sends only after that refusal, since 0.9.0 lacks it.

**Tests.** `test_an_entry_whose_run_ends_early_stops_no_watch_and_no_search_of_other_runs` in `tests/search/test_quality_entries.py`.
