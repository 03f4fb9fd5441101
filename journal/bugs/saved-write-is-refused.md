# A saved write ended in an input error

**Found by** the list for 0.9.0, B6.

**How it showed.** The answer was lost, an expiry or a trim came before the second try, and that try was refused, though such an error says that nothing has changed.

**Cause.** The second try was judged against the present before its receipt was looked at.

**Fix.** `write_or_repeat` looks at the receipt first, for loads, reprocessings, trims, added columns and published names. A repeat is compared only with what was saved. If the first try is saved while the second is being refused, the refusal becomes retryable.

**Cost.** A refused upload asks the catalog once more.

**Tests.** `tests/ingest/test_late_tries.py`, `Removal.ARefusalIsNotFinalIfAnEarlierTryIsSavedMeanwhile`.
