# A table that shut one module, or half the volume, out of one run got the whole live time

**Found by** the tester of analyses and clients. 0.6.0 has it too.

**How it showed.** `psd < limit`, with a limit of 0 for one module of three in one run, gave 667 Hz for 1,000. So did a gain of 0.001, and `module < n` with `n` by run. A status by run and `z`, and `r < rmax`, gave 500.

**Cause.** Only values that decide a test by themselves were refused. The events were asked only whether a whole stretch of time was shut.

**Fix.** The [moved pairs](changing-cut-still-live.md) are also judged part by part: for each module or other key of a table that the changing cut reads, and for each eighth of them along `x`, `y`, `z`, `r` and `rho`
(src/search/live_time/detector_parts.h). Such a cut takes 16 pairs at each moment in place of one, since one module of ten in one run of ten would lack too few.

**Cost.** Up to 16,000 pairs travel in the tally, or 130,000 if there are many runs. A volume that shrinks by a quarter in some runs is refused without a veto by position too, as the manual said.

**Test.** tests/search/test_shut_cuts.py: `test_a_cut_that_shuts_a_part_out_of_one_run_is_noticed`.
