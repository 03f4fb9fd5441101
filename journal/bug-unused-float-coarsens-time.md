# A float that played no part made a time coarse

U6 of the list for 0.8. A test of the fix for E6 found it. 0.7.0 had it only without `int`.

**How it showed.** `int(where(c > 1e9, 0, c))` was refused for the step of the masked 1e30, and `int(min(20 / sqrt(c), 50))` for an infinite one.
`time - 10 ns / sqrt(q)` was refused with no waiver if `q` was a float32 in one file and a float64 in another.

**Cause.** `where`, `min` and `max` took the steps of both operands, and `int` now passed them on. The client refused any term of a widened float that was not linear.

**Fix.** Each row has the step of the chosen operand. In `min` and `max` the other's counts too, if it lies within that step.
The client takes the slope of a power, and refuses a scale that it can't follow only where no other column gives a time.

**Cost.** Beside another column's time, the client takes a widened float's varying factor for 1 and overlooks functions of it, so a coarse one may pass, as in 0.7.0.
It can't tell which branch a row takes: a masked mark in a widened float, unless too large for any time, still asks for `time_step`. Both need each batch's own type sent to the cluster.

**Tests.** The last four of tests/ingest/test_stated_units.py. The very last is expected to fail.
