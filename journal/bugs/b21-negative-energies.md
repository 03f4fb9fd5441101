# Negative energies doubled a rate

**Found by** the list for 0.9.0, B21. A run of negative energies with a gain of -1 had pairs and no live time.

**Cause.** The proof assumed that no energy is negative.

**Fix.** The gateway counts the negative energies, and a proof may use only what that shows. Time without a proof needs a member that passes, or a declaration.

**Cost.** One more count, if a table that scales or limits a member has a negative cell.

**Tests.** `test_a_negative_gain_on_negative_energies_is_live` in `tests/search/test_calibrated_rates.py`.
