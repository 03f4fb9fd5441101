# After a clock correction, `compare` misfiled gained pairs

**Found by** the tester of analyses.

**How it showed.** 111 of 122 gained pairs were "in data that only the new snapshot has".

**Cause.** Times in one snapshot were held against the other's watermark, also for closed runs.

**Fix.** The watermark counts only for a run that is live in the other snapshot, at the same version. If it has been reprocessed
since, the event numbers decide.

**What failed or was turned down.** Dropping the watermark for closed runs alone left the same fault for a snapshot taken during
the run.

**Cost.** In that last case the live run's event numbers are read once.

**Test.** tests/client/test_compare.py: `test_a_corrected_clock_makes_no_data_new`,
`test_a_live_run_is_compared_by_its_events_once_their_times_are_corrected`.
