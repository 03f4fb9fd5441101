# `corrow vouch` exited with 2 after a change

From the list for 0.9.0, B51. Each run is a write of its own, and a later run's input error passed as it was.

**Fix.** It shares `owning_up` with loads of several uploads, names the runs, and exits with 1.

**Test.** `test_vouch_owns_up_to_the_runs_before_a_wrong_one`.
