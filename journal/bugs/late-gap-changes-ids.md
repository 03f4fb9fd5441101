# Late disks that returned one at a time lost a live run's ids and tags

**Found by** the tester of the operator's tools.

**How it showed.** A restore on old images missed a live run's batches and a tag. Nobody wrote, and the true disks were mounted one by one. All events came back, but under other ids, and the tag was a doubt. If the disks came together, the ids stayed.

**Cause.** `LateRuns::add_batches` commits what the first disks show. Nothing confirms a batch that stands before a gap, so it gets a made-up appender, and the later batches keep that. Nothing gave the old ids back once the gap was filled.
The same held for an appender that the recovery itself had made up.

**Fix.** A made-up appender lists the digests of the tries that it stands for. A committed state in a late note with one of those digests shows that they are the very tries that were committed.
The run then keeps that state's appenders beside its own, as `originals` (`src/recovery/originals.cc`), and ids of both kinds hold. A last batch that no note confirms extends them only as it is added, and only if it would have kept its id anyway.

**Options left aside.** Leaving a batch out until the gap is filled would lose its events if the disk never came, or if the writer went on. Replacing the made-up appender would refuse the ids that were given out meanwhile, and a later restore would see two rival histories.

**Left.** If the run gets a batch or a new writer before the gap is filled, its late batches are a doubt as before, and the one before the gap keeps only its new id.

**Cost.** A new field in the run's record, only in such runs. Earlier releases overlook it, and refuse the old ids as they did before. So `latest` has the made-up id unless all nodes run one release. Resolving an id tries the originals only if the run's own appenders don't fit.

**Tests.** `TrueDisks.BatchesKeepTheirIdsThoughOneOfThemComesLast`, `ALastBatchGetsItsIdBackFromTheNoteOfItsTag` and `MergedBatchesFollowOneThatTheRecoveryGaveAnotherId` fail without it.
`AFailedTryWithAnotherIdDoesNotGetThatOfTheOneThatWasCommitted` shows that a failed try gains nothing.
