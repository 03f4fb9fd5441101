# A reprocessing could reach beyond the recorded time

**Found by** the list for 0.9.0, B31. It was saved, and the run's rates were refused from then on.

**Cause.** The check was skipped for a run that was recorded live, or whose time was carried over.

**Fix.** The check always runs.

**Cost.** A live run whose reprocessing gains an earlier first event needs `live`. A test had asserted the old behaviour.

**Test.** `test_events_beyond_it_are_refused_whatever_the_runs_history`.
