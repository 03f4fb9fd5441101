# Some traded or slipped events still pass the check of a reprocessing (open)

**Found by** the tester of the fixes to slips. The causes are from reading.

**How it showed.** In a reprocessing without `raw`, these got a neighbour's record:

- tied events in another order, if one column follows their position, as a place in the trigger does. That column outvotes all that traded (`is_vouched_for`);
- the same, if float32 became float64;
- a slip of three events beside a correction of the clock, at 3 of 40 places.

A right refit was also refused, when a flag moved between two tied events.

**Fix.** **None has been tried yet.** Columns could be compared by value across types, and those that trade be counted against those that stay.

**Test.** tests/ingest/test_trades.py is expected to fail, for the first two and the refusal.
