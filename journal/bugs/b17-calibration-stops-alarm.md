# A calibration switched the alarm off

**Found by** the list for 0.9.0, B17. With a scale by run, 50 s of silent members gave 5 Hz for 10.

**Cause.** The alarm left out named clauses, and all tests that read the run or the time.

**Fix.** It hears the whole cut, and excuses just the time that live time takes out.

**Cost.** A census of the calibrated cut in each call, which nodes don't remember.

**Tests.** `test_the_alarm_hears_calibrated_members_and_vetoes` in `tests/search/test_calibrated_rates.py`.
