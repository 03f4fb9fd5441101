# A run that reused a number could not regain its records

From the leads of 0.9.0, N18. After an expiry and the loss of its index, the packs still had the dropped event's record, so no upload met the version's digest.

**Fix.** With a column `saved_time`, a record is taken only at the time in its pack's label. The digest still proves the outcome, and the refusal names this way.

**Test.** `LostHeir.HandsOnNoRecordToAnEventThatHadTakenADroppedOnesNumber`.
