# A table's other columns were taken for edges

**Found by** the tester of the fixes to files. It came with the fix that reads edges in any case and with any unit, and was never released.

**Showed as** `run_first_calib` and `run_last_calib` replacing the key `run`, so that a count was 500 for 700. `energy_low_cut` and `E_Low` were refused.

**Cause.** Any word after `_low` or `_first` passed for a unit.

**Fix.** Only a known unit does, or a word in brackets. An edge with capitals must be that of a column which events have.

**Cost.** None. `Energy_Low` and `Energy_High` stay a bin, as in lower case.

**Test.** `test_a_longer_name_is_no_edge` in test_table_headings.py, with the tester's cases.
