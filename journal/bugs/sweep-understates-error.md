# A sweep over a veto's window understated the error

**Found by** a tester. With `around = "both"`, a sweep gave 16.0 s ± 0.025 s where the single call gave ± 4.0 s.

**Cause.** The trials for the error stretched the shared, widest window by the range of `dt`, but tested each search's own window at one `dt`.

**Fix.** The stretching went with [B28](b28-live-time-of-one-dt.md): each trial now has one `dt`, at which the own test is exact. So the searches still share their probes.

**Cost.** None.

**Tests.** `test_errors_under_vetoes_that_are_as_brief_as_the_window`.
