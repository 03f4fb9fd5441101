# Retiring a machine that had turned up destroyed its spare copies

**Found by** the fixer of [S8](s8-drain-after-write-off.md), as what that fix left open. A machine came back after a write-off, with the last copy of an object but no slot.
`drain --wait` returned at once, and once the machine was wiped an undo had nothing to bring back.

**Cause.** Two things. Repair ignored the node's offer, since it takes what is written off for released. And the status counted a node's volumes from the catalog's slots, which know nothing of spare files.

**Fix.** Repair fetches written-off fragments from any node that offers them, whether it is draining or not. A node withdraws such an offer if it has nothing sound, so repair does not ask for ever.
Each node counts the volumes of which it has a spare that no holder can copy or rebuild. The status adds those to its `volumes`, and `drain --wait` waits for the node's own word.

Kin that this mends too: the same drain without a write-off, which did not wait for repair to copy the spare; a holder whose old disk is back, while its slot says that it has nothing;
and a retiring disk with such a spare, which never left.

**Rejected.** Counting a slot's `former` in the catalog. It is named whether it has anything or not, comes seconds late, and has room for one node.

**Cost.** `drain --wait` asks for the status with counters, and waits for a node that is up but silent. A holder that runs 0.6.0 fetches nothing that is written off, so the drain then waits for its upgrade.
The new gauge is `volumes_with_last_spares`. Nothing new is stored.

**Tests.** `WriteOff.ASpareCopyMovesAway...`, `SpareFragmentsMoveAway...`, `WhatAHoldersOldDiskHas...`, `ASpareCopyThatIsDamaged...`, and tests/faults/test_spare_copies.py.
