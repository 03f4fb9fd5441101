# Of a run's late writes only the last counted

**Found by** the tester of the operator's tools, as three bugs. Each takes a restore on old images, one write, and the return of the true disks.

| How it showed | Cause |
|---|---|
| A run that was loaded and reprocessed came back with only its last version. The first, with its raw records, was deleted, and no doubt named it | Only each run's last entry was brought back, or checked |
| A live run that had been closed and reprocessed stayed live, and kept all later runs away | The close was not its last entry, and only a close can follow a live run |
| A late `revert` was read and its note deleted. A later disk then made the reverted version current | A revert to the version that the run had left no trace |

**Fix.** Every late entry is made anew in its order, each with its `origin`, even if the run has that version. Every version that does not come back is a doubt, unless the run has or had one with the same events.
So is a revert to the current version while changes before it are missing, since nothing could keep those from undoing it.

That alone was not enough on a real cluster. Disks return one by one, so a reprocessing is often whole before the load with its packs is. Such a version is now entered behind the current one, by two changes in one commit.

**Cost.** While late disks are read, `latest` passes through a run's earlier versions, as it did when they were written.

**Tests.** In `TrueDisks`: `EveryVersionOfARunComesBackOrIsADoubt`, `AVersionThatTurnsUpAfterALaterOneCanBeRevertedTo`, `ALiveRunThatWasClosedAndReprocessedLetsLaterRunsComeBack`, `ARevertHoldsAgainstAnEarlierDiskThatComesLater` and `ARevertIsADoubtWhileTheWriteThatItUndidIsMissing`.
