# A test of power cuts sometimes had no database that lagged

**Found by** runs of the whole suite on a busy machine.

**Showed as** a failure of `assert lagged` in `test_commits_that_only_the_logs_hold_survive_a_power_cut`. No commit was lost.

**Cause.** The members save their databases every second, and at each comparison. The test cut the power 0.3 s after its last commit, or later under load, and all could have saved it by then.

**Fix.** After the same 0.3 s it freezes the nodes and looks. If no database lags, it lets them go on and commits again. So each of its three cuts now finds one that lags, where one cut was enough.
