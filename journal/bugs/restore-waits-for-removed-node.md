# A local cluster waited for a removed node

O9 of the list for 0.8. Found by a test of the operator's tools, from an earlier lead of a restore that did not return.

**How it showed.** After `remove-node`, `corrow up DIR` and `corrow catalog restore DIR` waited two minutes and failed with "try again", though they had worked.

**Cause.** `LocalCluster` waited for every node of the folder to be ready, which a retired node never is.

**Fix.** The status has `retired`, from the catalog. The wait goes on asking one ready node, and gives up on the nodes that it names.
The retired node is still started, so that `corrow drain K --undo` brings it back.

**Not chosen.** The retired node's own word lags behind an undoing. The status's `nodes` lack a new node too, so they can't tell the two apart.

**Cost.** One more key in the status.

**Test.** `test_a_local_cluster_is_started_and_restored_without_waiting_for_a_retired_node` in `tests/catalog/test_retired_keys.py`.
