# A calibration run turned another run's gaps into outages

**Found by** a tester of the new live time.

**How it showed.** A source in one module for one run got the sound run before it refused, and `scan --off` took a fifth of its time out.

**Cause.** A part's limit on gaps went by its mean gap over all runs in reach.

**Fix.** It goes by the part's quietest run. A source that stays for only some of a run was [mended later](source-within-a-run.md).

**Tests.** `test_a_calibration_run_makes_no_outages_of_another_runs_gaps` in `tests/search/test_calibrated_rates.py`.
