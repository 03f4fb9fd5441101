# The code for a review's files also covered a disk that turned up later

**Found by** a tester's lead, and then by the tester of the operator's tools.

**How it showed.** An administrator ran `corrow catalog review`, then a node came back with another disk. The old code was taken, and that disk's files were deleted though no review had shown them. Even a fresh review left out the files of a volume that the node had on another disk too.

**Cause.** The code named only the restore and the nodes. It leaves out the counts, which move while the detector writes. The sweeper counted only a volume's home disk.

**Fix.** The status has `restore_files`, a digest of the disks that have been read. The code covers it, and the agreement commits only if it is still the same.
It stands beside `restore`, not in it, since scripts pass all of that to `agree_to_restore`, and an older gateway would refuse a new key.
The sweeper counts every copy, and starts a pass as soon as a disk comes. Until that pass ends, the counts are the old ones.

**Cost.** A code for the files also lapses when an empty disk or node is added. It takes a client and a gateway of 0.6.2.

**Tests.** `test_an_agreement_to_files_does_not_cover_a_disk_that_turns_up_later` and `test_a_disk_that_is_mounted_late_is_counted_and_its_removals_hold`.
