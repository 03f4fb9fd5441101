# A table's values from Polars or awkward lost digits or went to other bins

**Found by** a tester of the clients.

**How it showed.** Delays of 150 and 850 ns in a Polars Series both became 0. An awkward array of durations lost its unit. A square Polars frame was transposed. A run's Series with ordered categories as its index was taken out of order.

**Cause.** Polars iterates over a Series as Python's times, which end at microseconds, and over a frame by columns. awkward's list has bare integers for nanoseconds. Any index of text passed for a frame's headings.

**Fix.** `table_values.py` takes Polars' times through Arrow, awkward's as NumPy's, and a Polars frame by rows. Ordered categories name bins, so they must be in order.

**What failed or was turned down.** Unordered categories and plain text have no known order, so they still go by position.

**Cost.** None.

**Test.** tests/client/test_table_values.py, from `test_times_of_polars_and_awkward_keep_their_nanoseconds`.
