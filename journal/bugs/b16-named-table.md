# A named table lost its gate

**Found by** the list for 0.9.0, B16. `scale > 0.9` under the advised `efficiency=["scale"]` gave 5 Hz for 10.

**Cause.** Any named limit on a table was taken for one on single events' scores.

**Fix.** Only a table by time that calibrates nothing can hold scores. Other limits are gates, named or not.

**Tests.** `test_time_is_live_just_where_a_pair_can_pass` in `tests/search/test_calibrated_rates.py`.
