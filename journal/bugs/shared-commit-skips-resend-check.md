# A batch that contradicted its run was acknowledged in a shared commit

**Found by** the list for 0.9.0, B4.

**How it showed.** A submitted batch whose `since` reached back into saved time was refused or acknowledged by chance.

**Cause.** Only a batch with a commit of its own was compared with the saved rows and time. `store_ahead` and `Group::fits` each repeated a part of the other checks.

**Fix.** [One function judges a batch](../decisions/one-judge-of-batches.md), wherever it is.

**Cost.** A batch whose `since` lies before its `after` is no longer stored ahead.

**Tests.** `Appends.AnEarlyBatchThatContradictsTheRunIsNeitherTakenAlongNorRecovered`.
