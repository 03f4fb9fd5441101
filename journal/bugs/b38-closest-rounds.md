# `pick = "closest"` ranked times as floats

**Found by** the list for 0.9.0, B38. With `by = "time - delay"`, events up to 256 ns apart tied, and the last was picked.

**Cause.** The near read `by` as the nearest float64, which no check of conversions covered.

**Fix.** An integer `by` is ranked as a 128-bit integer.

**Cost.** A candidate takes 32 bytes for 16. In mid-upgrade, a value beyond 2^53 is refused.

**Tests.** `test_the_closest_is_picked_by_every_digit`.
