# A saved CSV file had rows twice

**Found by** a tester of the clients.

**How it showed.** A comparison with no lost pairs had its gained ones twice, and one with none gained had two headers. In a sweep, a search without rows repeated those of the one before.

**Cause.** For an empty chunk of a table, pyarrow 23's CSV writer writes its last buffer again. Comparisons and sweeps join tables that may be empty.

**Fix.** `saved/csv.py` leaves out empty batches. It is the client's only use of that writer.

**Cost.** None.

**Test.** tests/client/test_compare.py: `test_a_comparison_with_none_lost_or_none_gained_has_each_row_once_in_csv`.
