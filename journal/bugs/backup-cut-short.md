# A backup that was cut short erased the surviving databases

**Found by** the tester of the operator's tools.

**Showed as** "the members are starting" for good, with the last databases gone.

**Cause.** A founder erased its disk before `etcdctl` looked at the file's SHA-256.

**Fix.** It checks that at its start, with [the records](c6-rotten-backup.md). It costs one more pass over the file.

**Test.** `test_a_node_refuses_a_backup_that_is_cut_short`.
