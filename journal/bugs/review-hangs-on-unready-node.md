# After a restore without a backup, the review hung on a node with a dead disk

- **Found by** the restore tester. It also ended `python -m tests.faults restore DIR --seed 815`.
- **Seen:** with a dead raw disk on two of seven machines, 5 of 14 runs of `corrow catalog review` waited for ever, while writes waited for that review.
  Those two nodes never served, kept their sound disks unread, and logged an error ten times a second.
- **Causes:**
  1. A new node must have all its disks, lest an unseen one hold data that would be swept. Without a backup every node looked new. So did one that had joined since the backup.
  2. Such a node answers `status` with `ready` false. That was no failure to the client, which kept asking it.
  3. Each try to join opens the disks anew, and each opening logged the dead one.
- **Fix:** a node is not new if it holds data, or while a recovery is pending. The recovery already names an unread disk as a doubt, and reads and reviews it when it returns.
  `status()` tries up to three nodes for a ready one, and else gives the fullest answer. A command that waits also leaves a node that has no quorum, which may only be cut off.
  A disk that is out from the start is logged after a second, which a failed try does not live to see.
- **Wrong turn:** logging those disks only once the node had joined. A disk that was listed later, and never mounted, would not have been logged at all.
- **Cost:** up to two more calls for a status while nodes start.
- **Tests:** `test_without_a_backup_a_node_with_a_dead_disk...` in tests/catalog/test_recovery.py; `test_a_new_node_waits...` in tests/node/test_disks.py; tests/client/test_unready_nodes.py.
