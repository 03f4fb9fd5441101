# A dict of Series loaded by position

**Found by** the tester of leads.

**How it showed.** Series with the same index in different orders gave events each other's energies.

**Cause.** Each column's index was dropped.

**Fix.** The Series and dicts among the chosen columns must have equal indexes, or the load is refused with both ways on.

**What failed or was turned down.** Lining them up as pandas does would silently change loads that meant position, such as a
sorted frame's column beside a fresh Series.

**Cost.** Such a dict that did mean position needs `to_numpy()`.

**Test.** tests/client/test_python_columns.py: `test_columns_must_agree_on_the_order_of_their_rows`.
