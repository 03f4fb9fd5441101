# An agreement to give up late writes also covered those that turned up later

**Found by** a developer, from reading, and then shown in the cluster that runs in one process.

**How it showed.** Late disks showed two batches of a live run that could not come back, and the administrator gave them up. Further disks then showed a third. No doubt was raised, and its files were offered for deletion.

**Cause.** An agreement, and the review's code for it, is to a doubt's text. The text named only the runs.

**Fix.** It ends in a digest of the versions and their events.

**Cost.** If disks turn up after a part of what was given up has been deleted, the rest may be asked about again.

**Test.** `TrueDisks.GivingUpSomeWritesOfARunDoesNotGiveUpThoseThatTurnUpLater`.
