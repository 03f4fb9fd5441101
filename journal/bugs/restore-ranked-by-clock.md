# A fast clock during a restore kept a later catalog from starting

**Found by** the tester of the catalog's fixes. It is what the fix for [an old disk after a second restore](old-disk-after-second-restore.md) left.

**How it showed.** Node 0's clock was an hour fast during a restore. After a second restore and a power cut, one voter returned with its disk from between the two. The other four were said to have lost their logs.

**Cause.** The count of restores lay only in the folder whose loss calls for a restore. Once it was gone, the clock of the node that gave the order ranked the two.

**Fix.** Each node also keeps its highest generation in `data/generation`, and a restore goes above them all. That needs no clock. If every node has lost that file too, the median of their clocks decides.

**What no rule can decide.** If all nodes lose both files and most clocks are wrong as well, the ranks can still be reversed. Three sound voters beside two old disks then report just what three old disks beside
two sound voters do. So passing over a generation that at most two nodes have was rejected: it would start a dead catalog in the second case, and erase the only true logs. The catalog waits, and the status names both readings and the way on.

**Cost.** One small file, written once for each restore, and two fields in the supervisors' reports. Earlier releases ignore all three, and rank as before a restore that one of their nodes orders.

**Tests.** tests/faults/test_restore_clocks.py; `StartPlan.ARestoreOutranksAllThatANodeRemembersAndGoesByMostClocks`, `StartPlan.NamesTheFewWhoseRestoreOutranksThatOfTheMany`.
