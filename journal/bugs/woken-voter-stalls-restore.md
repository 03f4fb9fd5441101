# A voter that wakes during a restore stalls it

**Rank 3. Found by** a tester of the core, in a random chain of restores.

**How it showed.** One voter hung, so it could not be stopped as the restore's first step asks. It woke while the others were being started. Those then waited for good, with
"this is not the catalog that the node started with". Restarting all nodes ended it, and the data was whole.

**Cause.** A node binds itself to the first etcd that lists its members (`Client::check_origin`), and the woken member of the old catalog answers first.

**Turned down at first.** Binding only on an answer with a quorum seemed to leave the watch and the lineage unguarded, since they rely on the binding made when a member is identified.
Starting afresh on a mismatch would restart healthy nodes for as long as the old member runs.

**Fix.** Identifying the first member now includes an empty write, which only a catalog with a quorum answers. So the binding still precedes every other call. A read would do, but etcd 3.4 holds up reads for 6 s if one reaches a new leader.

That passed once, and then failed: the woken node itself stayed with the old catalog. It answered pings, so it counted as up, and the recovery fell to it. A node now starts afresh when another catalog of its cluster shows a quorum.

**Cost.** One entry in etcd's log for each start of a node. It makes no revision.

**Test.** `test_a_voter_that_hung_and_wakes_during_a_restore_does_not_stall_it`.
