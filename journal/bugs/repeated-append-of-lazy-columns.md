# Repeating an append of lazy columns saved no event

**Found by** the tester of the fixes to writes and files.

**How it showed.** A dict of generators, given again after an error, was acknowledged as an empty batch.

**Cause.** The guard for spent iterators looked only at tables.

**Fix.** It looks at a dict's columns too, and those are read once for all tries of a load.

**Cost.** None.

**Test.** tests/client/test_python_columns.py: `test_lazy_columns_are_not_taken_for_an_empty_batch_the_second_time`.
