# A long veto switched off the check of the volume

**Found by** a tester of the new live time.

**How it showed.** A second veto of 90 s, which dropped no pair, turned a refusal into 65 Hz for 100.

**Cause.** A muon's products lie in its own veto, so the check forgave the longest veto's share of the scope, whatever that veto cost.

**Fix.** Nothing is forgiven. A probe borrows a pair's time, and misses the events in each veto's reach of it, both at the pair's place and in the volume. [The options](../decisions/live-time-checked-by-pairs.md).

**Cost.** The check tries each probe four times, at one `dt`.

**Tests.** `test_a_long_veto_does_not_blind_the_check` and `test_products_that_lie_in_their_muons_long_veto_are_no_unevenness` in `tests/search/test_rates_of_uneven_pairs.py`.
