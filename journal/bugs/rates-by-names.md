# `rates` miscounted by a quantity that is null, or by a hidden column

**Found by** the tester of the fixes to searches and live time.

**How it showed.** Counts by `module // n` were wrong and varied. With a class named as the column, mixed releases added up two
meanings.

**Cause.** Both came with `by` a quantity ([Q27](q27-valid-analysis-refused.md)): a null is NaN in a map of doubles, and the
name was read as any expression's.

**Fix.** A null is refused. Only a quantity or table takes the name, and those were refused before.

**Cost.** None.

**Test.** tests/search/test_live_time_runs.py: `test_rates_go_by_no_null_and_by_no_class`.
