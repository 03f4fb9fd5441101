# Repair during a recovery made later coded records unreadable

Found by the restore tester. Eight of ten fragments lay on running nodes, and the records stayed out of reach.

**Cause.** Repair, knowing only the backup's objects, gave lost slots to nodes that held other fragments of later objects. Volumes were laid out anew only before those objects were entered, and then slot by slot, so the first slot could take the only node that a later one had.

**Fix.** A volume is laid out anew in the very commit that enters objects which its slots can't reach. Nodes and slots are matched with the fullest holdings first, and by augmenting paths among equals.

Stopping repair during a recovery was weighed and dropped. Nodes of 0.5.0 would go on with it, and late disks meet the same layout.

**Test.** `Restores.CodedRecordsAreFoundOnNodesThatHaveOtherSlots`.
