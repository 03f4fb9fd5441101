# Fixed-width bytes in pandas were cut at their first zero

**Found by** the tester of clients and connectors.

**How it showed.** A record 01 00 02 03 in a column of `S4` was acknowledged and stored as 01.

**Cause.** Only NumPy's arrays were guarded against Arrow's reading of such bytes as text.

**Fix.** Such a Series takes the same path.

**Cost.** None.

**Test.** tests/client/test_python_columns.py: `test_bytes_in_pandas_keep_their_zeros`.
