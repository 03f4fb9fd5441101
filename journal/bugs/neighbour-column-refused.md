# A right reprocessing was refused for a column that describes a neighbour

**Found by** the tester of [the fix to trades](trades-pass.md), which caused it. It was never released.

**How it showed.** After a cut or a correction of one clock, `previous_energy` was worked out again. The run was refused, though all its other columns were the saved ones.

**Cause.** Such a column takes a rival's very value, and no number of kept columns could outvote it.

**Fix.** A landing is not counted if the event's crowd has lost, gained or reordered events, and the event keeps at least two unique values, more than there are columns for the rival. One would not do, since it may be made from the number.

**What is left.** It can still be refused if fewer than two measured columns are unchanged. `test_it_may_also_change_beside_a_single_measured_column` is expected to fail.

**Test.** `test_a_column_that_describes_the_previous_event_may_change_with_it` in tests/ingest/test_trades.py.
