# A stopped cluster of 0.8.0 never opened

**Found by** CI, before 0.10.0 was released.

**Showed as** all nodes waiting without end, since 0.10.0 "can't serve in a cluster finalised at 0.8.0". That is the upgrade with a stop from 0.7.0 or 0.8.0, and from a 0.9.0 that was not finalised.

**Cause.** A node raises a level that it has outgrown only if no member of an earlier release is up. Heartbeats once had leases, which ran out during the stop. Now they stay until a node that has joined erases them, and none could join. Release 0.9.0 had not outgrown any level with such heartbeats, and the fixtures of old formats are opened by a restore, which ignores them.

**Fix.** A node that finds such a level asks all members for their releases. If most voters answer, and none with an earlier level, it marks all down.

**Cost.** A node that asks before most voters have started tries again 10 s later.

**Test.** `test_a_review_that_the_old_release_left_open_can_be_agreed` in `tests/faults/test_upgrade.py`, whose restore on empty disks leaves 0.9.0 at the level of 0.8.0.
