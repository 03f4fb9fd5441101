# A recovery took its own choice for another history

**How it showed.** The review said that a run "went another way after an earlier restore", though there had been none. No record of that sighting was kept. This cause was found by reading, so there may be others.

**Cause.** A recovery ends a live run before a missing batch, by agreement. Nothing confirms the batch before the gap, so it gets a made-up appender.
A further doubt, such as a tag's, or any failure then starts another attempt. That one found a run in the catalog that no note follows.

**Fix.** A made-up appender has the sums of the tries that it stands for. If one of those tries is of the era that is being recovered, this very recovery made it, since any that ended has begun a later era. That raises no doubt.
The same sums keep that batch out of the [late copy](../decisions/late-gaps.md).

**Tests.** `LateGaps.ARecoveryThatWasInterruptedDoesNotTakeItsOwnLastBatchForAnotherHistory` fails without it. The drawn restores now refuse this doubt unless a restore lies between the backup and this one.
