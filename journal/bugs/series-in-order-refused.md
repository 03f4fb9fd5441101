# A table's Series was refused for labels that meant nothing

**Found by** the tester of the fix for [values by position](table-values-by-position.md).

**How it showed.** A frame's rows as the bins of each run were refused, and so were two columns of a filtered frame as `runs` and `values`. The first advice gave wrong values.

**Cause.** Every index was taken to name bins or runs.

**Fix.** Two Series with the same index go together. The index of a key's bins counts only if it may name them: not headings, nor unnamed integers other than a count from 0 or 1. Each advice says when it holds.

**Cost.** Row numbers that happen to be such a count, in another order, are still refused.

**Test.** tests/client/test_table_values.py: `test_labels_that_name_neither_runs_nor_bins_do_not_count`.
