# A recovery brought back batches that a quota had refused

A lead of the list for 0.8, and the rest of G2. **Found by** reading, and then by a test of the core.

**Showed as** six batches after a restore, where six live runs had raced for a quota and five had got conflicts.

**Cause.** A batch is labelled before its commit, and a recovery takes a last batch that could have been committed. The quota is checked before that too, but only the commit decides a race.

**Fix.** The gateway notes the label again, marked `refused`, before it answers. If it can't, the error is retryable.

**Turned down.** Letting the first check decide would let each racing run pass the quota. A recovery can't check it, since it does not know who won.

**Cost.** One note for each batch that loses such a race, which is kept. A recovery by 0.7.0 ignores the mark.

**Test.** `Restores.ABatchThatAQuotaRefusedAtItsCommitStaysAway`.
