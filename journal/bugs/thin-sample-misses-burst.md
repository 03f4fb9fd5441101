# Beside millions of pairs, `error` missed a small burst

**Found by** the author of the sample.

**How it showed.** A run with one prompt of 50 pairs had a quarter of its true `error`.

**Cause.** The sample of events thins with the count of the whole scope.

**Fix.** A thinned sample is held to a sketch of every event's squared count. [The options](../decisions/live-time-checked-by-pairs.md).

**Cost.** Up to 16 MB more of a tally, and two additions for each pair, beyond 131,072 pairs.

**Tests.** `test_the_error_sees_a_small_burst_beside_millions_of_pairs` in `tests/search/test_rates_of_uneven_pairs.py`.
