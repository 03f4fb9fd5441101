# A run without members needed their columns

**Found by** the list for 0.9.0, B49. A pulser run without positions refused `distance`, though `scope_of = "both"` left it out.

**Cause.** Runs in reach were of two sorts: with prompts, and all others.

**Fix.** There is a third sort, in which no delayed event may lie either. Those need only what vetoes, nears and classes read of other events. This serves `good_runs` and `quality` too.

**Cost.** None.

**Tests.** `test_a_run_without_members_needs_no_column_of_theirs`.
