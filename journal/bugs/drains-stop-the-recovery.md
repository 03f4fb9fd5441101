# A backup's drains stopped the recovery

**Found by** a tester.

**How it showed.** Three nodes were drained in the backup. That was undone later, and three others were removed. After `agree` no note could be written, and `drain --undo` waited for the recovery.

**Cause.** Drains are the backup's and removals the latest, and nothing checked their sum.

**Fix.** Before its notes, a recovery undoes the drains of the nodes that answer, if under five machines would stay, or under three of those answer.

**Cost.** Such a drain must be ordered again.

**Tests.** `Restores.TheBackupsDrainsAreUndoneIfLaterRemovalsLeaveTooFewMachines`.
