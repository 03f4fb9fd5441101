# Floats with many digits were taken for exact times

**Found by** the tester of the fix for [times in tables and sweeps](table-values-through-a-float.md).

**How it showed.** A table of seconds from `numpy.savetxt` was refused. A sweep in steps of 1e7/3 had text for labels, a long swept edge was refused, and `Decimal(1)` was no longer an integer.

**Cause.** Any long decimal became integer nanoseconds in a table, even beside fractions of one, and text in a sweep.

**Fix.** A table with fractions of a nanosecond stays floats, unless that rounds a time that was written to the nanosecond and is no float's print. A sweep keeps a long number as a decimal. It runs all its digits, and labels it with a float if floats tell the values apart.

**Cost.** Such a label is the nearest float. A saved sweep lists the exact digits as text, so a repeat of it has text for labels.

**Test.** tests/client/test_table_values.py: `test_floats_that_were_written_with_all_their_digits_stay_floats`, `test_a_sweeps_long_numbers_stay_numbers`.
