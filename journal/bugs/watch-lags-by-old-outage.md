# A watch lagged by an old outage

**Found by** a tester. After a run that ended with an empty batch, every pair came 50 minutes late.

**Cause.** The reach was the difference of two times, of which one counted from the run's span and the other from its recorded time.

**Fix.** Both are now from one report.

**Tests.** `test_a_watch_does_not_lag_by_an_outage_before_it`.
