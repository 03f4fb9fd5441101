# A voter that wakes during a restore stalls it

**Rank 3, open. Found by** a tester of the core, in a random chain of restores.

**How it showed.** One voter hung, so it could not be stopped as the restore's first step asks. It woke while the others were being started. Those then waited for good, with
"this is not the catalog that the node started with". Restarting all nodes ended it, and the data was whole.

**Cause.** A node binds itself to the first etcd that lists its members (`Client::check_origin`), and the woken member of the old catalog answers first.

**No fix was built.** Two were weighed. Binding only on an answer with a quorum leaves the watch and the lineage unguarded, since they rely on the binding made when a member is identified.
Starting afresh on a mismatch would restart healthy nodes for as long as the old member runs. Either risks more than a stall that a restart ends. The manual now says to switch such a machine off.

**Test.** `test_a_voter_that_hung_and_wakes_during_a_restore_does_not_stall_it`, expected to fail. It passes if the voter reboots instead.
