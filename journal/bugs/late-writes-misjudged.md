# Late disks lost a revert or a tag unnamed, and undid a later write

**Found by** the tester of the operator's tools. Each case takes a restore on three old disks, whose true ones return.

| How it showed | Cause | Fix |
|---|---|---|
| The first disk brought a version back. The next showed that it had been reverted, but it stayed current | Whether a user or an earlier reading had made a version current was guessed from the run's history | A change that brings a late write back names its `origin`. Only a later late write replaces it |
| A version that a user had chosen since, by two reverts, gave way to a late one. Found while fixing the first | The same guess | The same |
| A revert that could not come back was no doubt | A version anywhere in the history counted as saved | It counts only if it is current, or has come back by such a change |
| A reprocessing to the content that the run had was acknowledged, and a late version then replaced it | It changed nothing, and so left no trace | In a restored catalog it is entered under `affirmed/`, as is such a `revert`. The late version is a doubt |
| A tag whose name had been given again was dropped | Only names were compared | It is a doubt that names the snapshot |

**Turned down.** Making a real change of such a write would put it on the disks too. But a repeated write would then get another snapshot id, and make others' uploads conflict.
A repeated `load` leaves no trace: scripts are run again after a restore, and they only ask for the run to be there.

**Left.** `affirmed/` had no note [until 0.6.2](affirmed-run-forgotten.md). A gateway of 0.6.0 enters nothing.

**Cost.** One key for each dataset and restore, and a field in `Change`. 0.6.0 ignores both.

**Tests.** Five of `TrueDisks`, from `ARevertFollowsTheVersionThatAnEarlierDiskHasBroughtBack` to `ATagWhoseNameHasBeenGivenAgainIsADoubt`.
