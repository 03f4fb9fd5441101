# A user who was removed during a recovery came back with the next restore

O6 of the list for 0.8. **Found by** the tester of the operator's tools.

**Showed as** a removed user's token that wrote again. The review itself advises removing users while the recovery waits.

**Cause.** Memos carry removals across a restore, and none may be replaced during a recovery, which still needs them. So the removal was acknowledged with no trace outside the catalog.

**Fix.** The keepers add the removed users to the memos that they have, and the answer waits for that. Removals only ever grow, so the evidence is otherwise the same.

**Rejected.** Refusing the removal until the recovery ends, as a drain is. An operator must be able to shut a user out at any time.

**Cost.** One new call between nodes. While too few run 0.8.0, such a removal takes effect and answers with a retryable error.

**Left as a lead.** Outside a recovery, a removal is still acknowledged if too few keepers sync its memo within 0.5 s. The first node then repeats the memo within 5 s.

**Test.** `test_a_user_who_is_removed_while_a_recovery_waits_stays_removed`.
