# A live run's merged batches never came back from late disks

**Found by** the tester of the operator's tools.

**How it showed.** A restore on old images ended a live run at 15 of 770 events. All true disks returned, and nobody had written. The run stayed so, and every later change of the dataset waited behind its close.

**Cause.** The recovery had made up an appender for its last batch, as it does before a gap. Such a run took no later state, since nothing in the notes ties the two together. Only single batches could follow, and those had been merged and swept.

**Fix.** The rows tie them together (`src/recovery/continuation.cc`). A later state is taken if its digests are the run's plus those of its further rows, those rows lie beyond the run's watermark, and the recorded time and addresses so far are the same.
So no snapshot changes its answer. The made-up appender stands for the later batches too, as it does for single ones.

**Left.** If the recovery took a try that was never committed, snapshots have answered with its rows or addresses, and the true batches are a doubt.
If the images hid even the memos, nothing tells the recovery that another try followed, so it makes up no appender and the failed try answers under the true one's id. The true disks then put the acknowledged rows back.
Refusing them would keep the wrong rows and lose the right ones. `ATryThatWasNeverCommittedDoesNotTakeTheIdOfTheOneThatWas` shows it, and is expected to fail.

**Cost.** Such a late reading reads the rows that it brings back, and those that they replace.

**Tests.** `TrueDisks.MergedBatchesFollowOneThatTheRecoveryGaveAnotherId` fails without it. `MergedBatchesDoNotFollowOneThatWasNeverCommitted` shows the limit.
