# `corrow wait` returned before the node had noticed a new disk

**Found by** the storage tester. A script swapped a disk and ran `corrow wait K`, which returned with all the disk's copies gone.

**Cause.** The status gave what the last periodic check had seen, up to a second before.

**Fix.** A status with counters has each node check its disks, waits 0.1 s for that, and gives each disk's `checked_seconds_ago`. `wait` needs one status whose checks all began after the command, and judges by a later one, since a status counts the redundancy before it asks the nodes.

**Cost.** One uncached read of each disk's label for each such status or scrape. `wait` takes at least a second.

**Tests.** `test_wait_knows_of_a_disk_that_was_replaced`.
