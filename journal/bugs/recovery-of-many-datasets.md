# A recovery never ended with 4,096 datasets

**Found by** the list for 0.9.0, B2.

**How it showed.** After `agree` the recovery failed an internal check, again and again. No write was ever taken.

**Cause.** One transaction erased `noted/NAME` of every dataset. So did one for a hidden history. The review's record, the memo and several loops grew with the datasets too.

**Fix.** [bounded-recovery](../decisions/bounded-recovery.md) has the audit, and each fix.

**Cost.** New records `review/`, and a field in the memo. A client of 0.9.0 can agree to a long review, but can't show it.

**Tests.** `ManyDatasets.*`, and `test_a_review_lists_each_of_many_datasets_and_calls_no_freed_data_lost`.
