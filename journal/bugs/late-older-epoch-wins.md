# Of two restores' late writes, the older one won

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** Two restores in turn each missed a reprocessing of one run. When all true disks returned together, the first reprocessing became current, and the second was a doubt.

**Cause.** The epochs were taken in rising order. The first one's change took the next revision, and then passed for a write made since.

**Fix.** What follows the catalog's history is first taken from the latest epoch down. Changes that are made anew still go in rising order. If the earlier disks are read by themselves first, their write stays current, and the later one is a doubt.

**Cost.** One more pass over the late notes.

**Test.** `TrueDisks.OfTwoRestoresLateWritesTheLaterOneWins`.
