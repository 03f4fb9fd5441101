# Nodes that ran through `declare-lost` kept a history that was gone

**Found by** the restore tester.

**Showed as** `latest` without an acknowledged load, and later as failed internal checks.

**Cause.** etcd's revision went back under the same cluster id. Only a starting node looked for a declaration.

**Fix.** Members advertise the declaration as a second, dummy client URL, and learners inherit it. A node reads the list of members before it uses one, and again after each election.
If it sees a new declaration, all its catalog calls fail, and it rebuilds everything in memory.

Exiting would be simpler, but a new process doesn't trust its member's disk, and after a declaration the quorum needs every member. So the node is rebuilt within the process,
which resumes its member at once.

**Cost.** One more call for each member in use and election. A running node's calls fail retryably for about a second after a declaration.

**Tests.** The two tests in `tests/catalog/test_cold_start.py` of nodes that ran through a declaration.
