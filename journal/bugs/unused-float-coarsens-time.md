# A float that played no part made a time coarse

U6 of the list for 0.8. A test of the fix for E6 found it. 0.7.0 had it only without `int`.

**How it showed.** `int(where(c > 1e9, 0, c))` was refused for the step of the masked 1e30, and `int(min(20 / sqrt(c), 50))` for an infinite one.
`time - 10 ns / sqrt(q)` was refused with no waiver if `q` was a float32 in one file and a float64 in another.

**Cause.** `where`, `min` and `max` took the steps of both operands, and `int` now passed them on. The client refused any term of a widened float that was not linear.

**Fix.** Each row has the step of the chosen operand. In `min` and `max` the other's counts too, if it lies within that step.
The client takes the slope of a power, and refuses a scale that it can't follow only where no other column gives a time.

**The second fix.** That left the client guessing: it took a varying factor for 1, overlooked functions, and could not tell which branch a row takes. It now sends each batch's own width beside a widened float, and the cluster's one check does the rest. The client's estimate is gone.

**Cost.** A node of 0.7.0 refuses such an upload, for its key `widened`. That takes a float16, or two widths in one run, in what makes `time`.

**Tests.** The last five of tests/ingest/test_stated_units.py.
