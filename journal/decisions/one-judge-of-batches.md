# One function judges a batch, and every refusal leaves a note

**The problem.** A batch was checked in three places: before it was stored ahead, when it joined another's commit, and in its own turn. Each had its own list of checks, so [one was acknowledged by chance](../bugs/shared-commit-skips-resend-check.md), and [one came back after its refusal](../bugs/refused-batch-returns.md).

## Options

All were weighed on paper.

| Option | Why not |
|---|---|
| Add the missing condition to `store_ahead` | It mends these two cases. The next check would again need three places, and no check can foresee a denied commit |
| Let a recovery repeat all checks | It has neither the request nor its user's rights |
| Compare a follower with the uncommitted batches before it | More code, for a batch that is nearly always wrong. It can wait for its turn |
| Note every try that ends in an error | With the catalog away, each retryable error would come 10 s later. Such an error promises nothing about its try |
| **One `judge`, and a note for each stored try of a refused call** | Chosen |

## The design

`Appends::judge` takes the run's record as it is, or as uncommitted batches will leave it. A batch that reaches back into those can't be judged yet, so it is neither stored ahead nor taken along. Only the look-up of its numbers is put off, since a recovery repeats that.

A note of refusal is evidence as soon as it is on a disk, so it must never name a try that is committed. The first draft wrote it at once, as the quota's did. But a commit that timed out may land later, and an account's expiry raises no fence. So the run's record is rewritten first, which stops such a commit, and the note follows only if the run has not reached the try's end. If it has, the memos show which try got it there.

A call that would end in a retryable error is denied instead if its user has lost a right meanwhile, so that counts as a refusal too.

**What is left.** A try that ended in a retryable error may come back, even if a later try was refused. The client can't know of the first whether it was committed, with or without a restore.
