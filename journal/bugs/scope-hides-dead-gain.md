# A run alone hid that a module's gain was NaN

**Found by** a tester of the new live time.

**How it showed.** All runs together were refused, but `runs=[2]` gave 10 Hz for 20.

**Cause.** A part that can never pass counts as left out by a cut, and "never" meant the scope.

**Fix.** It means the snapshot's recorded time.

**Tests.** `test_a_gain_that_is_dead_in_one_module_is_noticed_in_its_run_alone` in `tests/search/test_calibrated_rates.py`.
