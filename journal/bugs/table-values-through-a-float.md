# Times in tables and sweeps passed through a float

**Found by** a tester's lead, and the tester of clients and files.

**How it showed.** `timedelta64[ps]` and Arrow's `duration[us]` were read as nanoseconds. Dates, decimals, and integers in a Series of objects were rounded to 256 ns. So was `1767225600.123456889` in a table's file, a search file or `--vary`. The nodes then took the rounded value for exact.

**Cause.** The client made a float of every value that was no Python integer, and NumPy gives a bare count for units that Python lacks.

**Fix.** `table_values.plain` converts each kind of value by itself. Times, and decimals whose nanoseconds a float would lose, become integer nanoseconds. A file's columns in a unit of time are read as decimals, and a sweep keeps such a number as text. A file's durations count as stated in ns, so another `unit` is refused.

**What failed or was turned down.** With the unit changed to ns in the result, `--table` would have read a new file of seconds as ns. So the result keeps the given unit as `file_unit`. Keeping every decimal that a float rounds would have turned the labels of ordinary sweeps into text.

**Cost.** A table in a unit of time takes longer to read from CSV. A client before 0.6.2 refuses to repeat a saved search that has `file_unit`.

**Test.** tests/client/test_table_values.py, from `test_a_date_keeps_its_nanoseconds` to `test_a_sweep_keeps_them_too`.
