# A table took a dict's keys for its values

**Found by** a tester's lead.

**How it showed.** `runs=[1, 2], values={2: 7, 1: 5}` gave the runs the values 2 and 1. So did a dict in place of a key's bins. Sets were taken in any order, and a Series by position even if its index named the runs in another order.

**Cause.** Whatever had a length and could be iterated passed for a list.

**Fix.** `table_values.in_order` refuses dicts, sets, bytes and an unsorted Series wherever position counts. A Series must not contradict `runs`, and `by`, `runs` and `edges` must not be sets.

**Cost.** None.

**Test.** tests/client/test_table_values.py: `test_what_goes_by_position_must_have_an_order`.
