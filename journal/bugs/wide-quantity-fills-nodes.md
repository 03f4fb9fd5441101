# A sum of 990 columns filled the nodes

**Found by** the list for 0.9.0, B89.

**Showed as** 3 GB on each node for one histogram, and dead nodes for four.

**Cause.** A step was bounded by its numbers of events and pairs, and a list keeps every column that is read of it.

**Fix.** Beyond 64 columns, scans and batches of pairs shrink in proportion (`Plan::at_once`). Whatever a page still takes is measured by its call's [meter](../decisions/the-meter.md).

**Cost.** None for searches of up to 64 columns.

**Test.** `test_pairs_with_many_columns_are_read_a_few_at_a_time` in `tests/limits/test_large_searches.py`.
