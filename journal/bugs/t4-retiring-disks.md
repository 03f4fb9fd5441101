# Disks that were retired together could keep each other's data for ever

**Found by** a run of the suite. `test_a_running_cluster_gains_disks_and_loses_and_retires_one` timed out once while it waited for the disks to retire.

**Cause.** A node that has given a slot away keeps its files for a while. If it then inherited another slot of that volume, the volume's home was still the retiring disk. So that slot had to leave too, and could go to a node in the same state. Each round put off the sweep. This was found by reading, and a test with four nodes never ends without the fix. The failed run's logs were not at hand.

**Fix.** An heir never takes a slot onto a disk that is retiring. See [the choice of a disk](s12-added-disk.md).

**Cost.** None.

**Tests.** `Disks.ThatAreRetiredOnAllNodesAtOnceGetNothingBack`.
