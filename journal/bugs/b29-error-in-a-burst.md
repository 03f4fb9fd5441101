# In a burst, a rate's `error` was a sixth of its spread

**Found by** the list for 0.9.0, B29.

**Cause.** How many pairs share an event was worked out from the members' totals, as if the rate were even.

**Fix.** A second pass tallies in how many pairs each event is. The variance is the count plus the ordered twosomes of pairs that share an event. [The options](../decisions/live-time-checked-by-pairs.md).

**Cost.** That pass, in place of three or four searches that only long windows and shifts took. Ordinary errors grow by a percent or so, since accidental pairs do share events with true ones.

**Tests.** `test_the_error_is_the_spread_beside_a_burst`; `test_rates_are_those_of_the_reference`, which now checks errors under shifts exactly too.
