# A user's removal that only a late disk knew of was lost

**Found by** a tester, from the code.

**Showed as** a removed user who was back after a restore, and stayed when the one node whose memo showed the removal returned. Their token worked once the administrator had agreed to the users.

**Cause.** Only the recovery itself read removals from memos. A late node's memo was replaced by a newer one.

**Fix.** At its start, before it keeps any new memo, a node removes the users that its own shows as removed. A removal names the token and is never undone, so an old memo does no harm.

Doing it where late disks are read was tried first, and failed the test.

**Cost.** None.

**Test.** `test_a_users_removal_that_only_a_late_disk_knows_of_holds`.
