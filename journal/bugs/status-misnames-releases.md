# The status misnamed releases

**Found by** a tester.

**Showed as** "all nodes run 0.6.1" while some ran 0.6.0, and "finalised at 0.5.0 … can go back" during the recovery of a cluster that was finalised at 0.6.1.

**Cause.** The line named the first node's release for all of its level. And a restored catalog learns of a later `finalise` only from the disks.

**Fix.** The line names each release that runs. During a recovery it says that the cluster may be finalised at a later one.

**Cost.** None.

**Test.** `tests/client/test_release_report.py`.
