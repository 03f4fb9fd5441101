# A member whose log was deleted went on voting

O10 of the list for 0.8. Found by a test of the core under faults.

**How it showed.** Another program deleted or truncated etcd's log under a running node. The status went on saying that two machines could fail.
After a power cut in which two other disks were lost, the catalog did not start.

**Cause.** etcd goes on writing to the file that it has open, and the node looked at the log only while there was no leader.

**Fix.** Each poll of the member, four a second, looks at its log, its snapshots and its database (`FileWatch`). If one is gone, replaced or shorter, the member is stopped,
and gets a new copy as after a crash. etcd's own doings are told apart: it purges a file only once five later ones exist, and replaces only the database.

**Cost.** Two listings of small folders in each poll. If most voters lose their logs at once, the catalog now stops then, and needs a restore. Before, it ran on
without safe commits until the next power cut.

A log that is overwritten in place [is found by a scrub](leads-in-the-catalog.md).

**Test.** `tests/catalog/test_harmed_files.py`.
