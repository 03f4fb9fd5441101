# A retired founder lost touch with its own member

**Found by** a run of the catalog's tests, before 0.10.0 was released.

**Showed as** a restored catalog that kept its three retired founders as voters for good, and tolerated no failure.

**Cause.** Since [removed-node-stays-connected](removed-node-stays-connected.md), a node ends its member's connections when it learns of a revocation. A retired founder that read the restored catalog so ended its own, and its key opened no new one. Its member went on voting, but the node could not report that. If the other two had been stopped by then, the leader's node counted no quorum, and changed no seat.

**Fix.** A node whose own key is revoked ends no connections.

**Cost.** Other revoked keys keep their open connections to that member, until the leader stops it.

**Test.** `test_a_local_cluster_is_restored_though_most_founders_are_retired` in `tests/catalog/test_retired_keys.py` shows it only if the founder reads the catalog in time, as it did in two runs of seven on a busy machine. With the other founders' nodes paused for that, its node lost its member in both runs before the fix, and in neither after.
