# After a second restore, one old disk kept the catalog from starting

**Found by** the restore tester.

**Showed as** "have lost their logs" for six sound voters after a power cut. The seventh had a disk from between two restores.

**Cause.** A restore's generation was one more than the highest on the nodes' disks, and those had been lost with the catalog. Both catalogs got the same, and the dead one had had more elections.

**Fix.** A generation is also at least the seconds since 2020. A clock that is wrong by more than the time between the restores can still bring the stop back; stopping the node with the old disk then ends it.

**Rejected.** Going by the catalog that most nodes have. Voters that were off during a restore could then start the dead catalog while the true one's voters are away.

**Cost.** None. 0.6.0 reads such generations.

**Test.** `test_an_old_disk_from_before_a_second_restore_does_not_stop_a_cold_start`.
