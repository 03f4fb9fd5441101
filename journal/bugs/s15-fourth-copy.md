# A grown cluster never gave its older index the fourth copy

**Found by** the storage tester. After growing from 7 to 12 nodes, the loss of three destroyed a run's index.

**Cause.** No job added a slot to a volume.

**Fix.** When it has nothing to repair, a node seals such a volume, copies it, and then adds itself as a whole slot. Adding an empty slot first would have been simpler, but would show a sound cluster as degraded.

**Cost.** The older index grows by a third, once.

**Tests.** `Growth.OlderSegmentsGetAsManyCopiesAsNewOnes`.
