# Odd cells escaped the guard, and sound ones set it off

**Found by** a tester of the new live time.

**How it showed.** NaN in `energy * (1 + g)` blinded a veto unnoticed. A table by the phase of a cycle halved the rate of a long scope. A hall numbered 0 barred all rates.

**Cause.** The guard skipped every term of a sum, took times that it could not follow for sound, and took 0 for a fault even in a label.

**Fix.** NaN is guarded wherever a table stands. 0 and negative cells are guarded in factors, also those that are sums of tables and numbers, and in limits that one event can witness. Odd cells at times that can't be followed are refused.

**Tests.** `test_a_table_within_a_sum_blinds_no_veto_unnoticed`, `test_a_table_that_changes_too_often_to_follow_is_refused_if_it_has_an_odd_cell` and `test_a_label_of_0_is_no_fault_of_a_table` in `tests/search/test_calibrated_rates.py`.
