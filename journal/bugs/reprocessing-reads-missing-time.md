# A reprocessing crashed nodes on recorded time that was not there

**Found by** a tester, in two ways.

**How it showed.** Reprocessing a run that had only empty batches killed each node that the client tried. So did one whose version was replaced and freed during the upload.

**Cause.** Both read the first of no intervals: such a run has recorded none, and a freed version has given up its own.

**Fix.** The first is refused until `live` is given. The second inherits nothing, and is then a conflict, as without the expiry. Two more readers had the second mistake: a friend's parts were read from a freed version, which is now a retryable error, and a repeated upload could be compared with half of one.

**Cost.** None.

**Tests.** `tests/ingest/test_empty_batches.py`, `Removal.AReprocessingOfAVersionThatIsFreedMeanwhileIsAConflict`, `Removal.AReaderOfAFriendsVersionThatWasFreedIsToldToAskAgain`.
