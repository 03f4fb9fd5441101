# A crowded cluster did not come back from a power cut

**Found by** a run on 240 machines (K17, K22), and the tester of known bugs.

**Showed as** a catalog that got a leader and lost it, and nodes that came up and went down, for as long as one watched.

The tester's case used 120 nodes on two cores, where its control failed too. `experiments/catalog/crowded_restart.py` replaces it.
It first holds the very same cluster to the cores without a fault, and gives no verdict unless that goes well.

**Cause.** The slower the catalog, the more it was asked.

| Before | Now |
|---|---|
| Without a leader, each node's watch tried a hundred times a second, and each call nearly as often | The pause after a round of voters grows with the square of the cluster's size, up to 1.25 s |
| Every call began with tries of 250 ms, and the watch moved on after 300 ms | Both start with the patience that earlier calls turned out to need |
| A connection was dropped after a few idle seconds, so most tries began with a TLS handshake | It is kept for 10 s more for each further ten nodes |

On one core of a busy machine, one run each. The changes were not measured singly.
These runs asked for 30 s of health and had no rest after the loads. The script now asks for 60 s after a rest of 30 s, as the tester's case did, and has not been rerun at these sizes.

| Nodes | 0.5.0 | With [two witnesses](bug-c2-rot-decides-commits.md) | And this fix |
|---|---|---|---|
| 42, sharing the core | Back after 75 s | 152 s | No verdict |
| 48, with priority on the core | Not after 300 s | | 48 s |
| 56, likewise | No verdict | | No verdict |

The run with two witnesses also showed that a third read, meant to settle a doubt between them, timed out under load and was reported as damage. It is gone.

**Not shown:** that every cluster which runs on its cores also restarts on them. The experiment needs an idle core, so it is not among the tests.

**Cost.** From 20 nodes on, a call may wait up to 1.25 s longer after an election.

**Test.** `KvTest.ANodeOfALargeClusterTriesAFailingCatalogOnlyAFewTimes`.
