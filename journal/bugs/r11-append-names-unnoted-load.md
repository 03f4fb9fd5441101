# A restore refused the ids of appends that showed an unnoted load

Found by the tester of leads. A load's gateway had died between its commit and its note.

**Cause.** An append noted the changes only up to the one that opened its run, but answered with the latest snapshot.

**Fix.** Every write notes all changes that its gateway has seen before it answers, in one place.

**Cost.** An append that ends between a load's commit and its note writes that note too.

**Test.** `Restores.TheIdOfAnAppendOutlivesALoadThatWasCutShortBeforeItsNote`.
