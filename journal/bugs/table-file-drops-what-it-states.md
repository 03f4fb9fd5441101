# A lookup table's file lost its units, bins and keys

**Found by** the tester of clients and files.

**How it showed.** Values in keV, as a comment said, were taken for MeV. Bins headed `Time_Low`, `time_low (UTC)` or `energy_low (kev)`, and a key `event`, were passed over, so one row served the whole run.

**Cause.** The readers checked stated units only for standard columns. Ends of bins were matched in one case and with few suffixes, and no standard column could be a key.

**Fix.** The readers hand on the units that they find, in CSV and HDF5. Keys and ends match in any case. A pair of ends of an event's column in an unknown unit is refused, and `event` is a key.

**Cost.** A table that states a unit needs `unit`.

**Test.** tests/client/test_table_headings.py: `test_a_unit_that_is_stated_apart_is_not_ignored`, `test_a_column_that_says_what_a_row_is_for_counts_or_is_refused`.
