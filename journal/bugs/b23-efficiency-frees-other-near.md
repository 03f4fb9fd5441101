# `efficiency` freed a near of a like name

**Found by** the list for 0.9.0, B23. `efficiency=["mu"]` made the veto by `mu_fast` free: 6.1 Hz for 10.

**Cause.** A near's columns were known by their prefix.

**Fix.** Parsing turns a near's name into `NearSpec::columns`.

**Tests.** `test_the_name_of_a_near_stands_for_no_other` in `tests/search/test_calibrated_rates.py`.
