# Traded or slipped events passed the check of a reprocessing (partly open)

**Found by** the tester of the fixes to slips.

**How it showed.** In a reprocessing without `raw`, these got a neighbour's record:

- tied events in another order, if a column followed their position, float32 became float64, a few values were mended, or every column was recalibrated;
- a slip of three events beside a correction of the clock, at 3 of 40 places.

A right refit was also refused, when a flag moved between two tied events.

**Cause.** Only equal bytes counted, any one column that stayed outvoted all that traded, and a slip was looked for only behind a large jump of the correction.

**Fix.** Each event is now held against the stored events that its time allows it to be, once the correction of its neighbours is taken off.

- Columns are compared by value, on a scale of the stored values' ranks, so neither type nor calibration matters (`Likeness`).
- Columns are weighed against each other by how much nearer their value is (`Crowds`). One that goes the same way in every crowd follows the position, and vouches for nothing. A label may move if a measurement changed by no more than is usual.
- Three findings refuse (`Lookalikes`). Two unique values are another event's. Or most events that changed far more than is usual landed on a rival. Or landings near rivals are beyond chance, by 16 nats over the whole run.
- That chance needs no model of the change: unless it has a preferred size, a value that moved by d lands within r of a given one with a chance under r / d. It is doubled, and bet on by its root, since two events may share a sum.

Of 1,200 drawn reprocessings (nine clocks, ten columns, sixteen kinds of refit, cuts), 689 were right and 511 wrong. Right ones that were refused fell from 49 to 12, and wrong ones that passed from 263 to 101.
Four right ones are newly refused, where a flag moved with an energy that was drawn afresh. And 17 wrong ones newly pass, all beside noise or failed fits. In some of them only such a flag had shown the trade.

**What failed or was turned down.** Refusing all that is not shown to be right: tied events whose energies lie within the refit's error can never be, so every refit of a run with ties would need `trust_numbers`, which lifts all checks.
Values that go by rank land exactly on the sample's, which at first passed for a remote chance. A reversed scale won by chance for three labels. Multiplying the columns' chances is unsound, since columns are often copies of each other.

**What is left.** A few trades among fits that failed, or between events whose values lie within the refit's error, or with over 32 events of the same time between them. A right refit can send the same rows in the first two.

**Cost.** For each changed column, a sort of 1,024 values for each 65,536 rows, and a look-up for each event that has a rival. A reprocessing of a million simulated events took 1.3 to 1.7 s, and 1.2 to 1.8 s before, on a busy machine.

**Test.** tests/ingest/test_trades.py, where the case that is left is expected to fail, and `test_close_events_in_another_order_are_refused_when_every_column_has_changed` in test_slips.py.
