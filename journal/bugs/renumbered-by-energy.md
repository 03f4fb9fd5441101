# Tied events that a refit numbered anew by energy got each other's records

**Found by** the tester of [the fix to trades](trades-pass.md), which caused it. It was never released.

**How it showed.** The events of a trigger were numbered by falling energy, and a refit changed their order. Their `module` had plainly swapped, yet the reprocessing passed. 0.6.1 refused it.

**Cause.** A swapped label was excused by any measurement that had changed by no more than is usual. The energy by which events are sorted always fits.

**Fix.** `find_trade` also takes 0.6.1's vote again: a column that swaps is refused unless something shows the events to be themselves. That is a kept value, or a measurement that is nearer their own beyond its error.
A refit excuses only a column that orders at least 16 of the closest pairs just as one measurement does, both saved and uploaded, and that most of them keep.

**Cost.** A right refit that moves a flag is refused, as in 0.6.1, if there are few ties or the flag depends on several columns. The counts in the earlier entry were not taken again.

**Test.** `test_tied_events_that_a_refit_numbers_anew_by_energy_are_refused` in tests/ingest/test_trades.py.
