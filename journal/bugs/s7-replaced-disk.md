# An empty disk in a well filled cluster was never refilled

**Found by** the storage tester. The volumes of a replaced disk stayed degraded for good, while the other nodes logged that they had no room.

**Cause.** A large slot that was wholly missing was left to heirs for as long as any other node was writable, whether or not it had room. Besides, only eight nodes could ever inherit a slot.

**Fix.** The planner counts how long a slot has been without a working heir. After two turns the holder mends it, on a disk that has room. Every node gets a turn as that time grows. Heirs that claim and fail don't set it back.

**Cost.** A holder and a late heir may copy the same slot. The loser's files are swept.

**Tests.** `RepairPlan.AHolderRefillsALargeSlotThatNoHeirHasTaken` and `RepairPlan.EveryNodeHasATurnInTheEnd`.
