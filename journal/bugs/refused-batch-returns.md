# A refused batch came back in a restore

**Found by** the list for 0.9.0, B5. The denied commit and the other account were found by reading.

**How it showed.** A batch got a conflict, and after a restore it and those behind it were in the run. A batch whose commit was denied came back too, and one of a barred account could ride in another account's commit.

**Cause.** A recovery brings back what is stored, and only a quota's refusal left a note. A group was guarded by the rights of its first batch alone.

**Fix.** [Every stored try of a refused call gets that note](../decisions/one-judge-of-batches.md), and a group has one account.

**Cost.** Two more commits for each such try, and a note that stays.

**Tests.** `Appends.ABatchWhoseCommitWasDeniedStaysAwayAfterARestore`, `Appends.AGroupTakesNoBatchOfAnotherAccount`, and the test of [the shared commit](shared-commit-skips-resend-check.md).
