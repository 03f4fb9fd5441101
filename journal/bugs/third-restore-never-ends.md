# After a write that changed nothing, the next restore but one never ended

**Found by** the tester of the fix for [forgotten affirmations](affirmed-run-forgotten.md), which had caused it. It was never released.

**How it showed.** Restore, `revert` to the current version, and restore twice more: the last recovery went on for good, with no doubt to agree to. No disk had to be lost.

**Cause.** Two steps of a late history read the run table as a writer does, which waits for the recovery. But a recovery runs those steps too, on the notes of earlier epochs.
The fix's own test had removed those notes first.

**Fix.** All of its transactions read the table through one function, which does not wait. Nothing else in `src/recovery` used the writer's way.

**Cost.** None.

**Test.** `TrueDisks.AWriteThatChangedNothingKeepsNoLaterRecoveryFromEnding`. The second step, `put_behind`, was not shown to hang.
