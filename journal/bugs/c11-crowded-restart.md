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

| Nodes | 0.5.0 | With [two witnesses](c2-rot-decides-commits.md) | And this fix |
|---|---|---|---|
| 42, sharing the core | Back after 75 s | 152 s | No verdict |
| 48, with priority on the core | Not after 300 s | | 48 s |
| 56, likewise | No verdict | | No verdict |

The run with two witnesses also showed that a third read, meant to settle a doubt between them, timed out under load and was reported as damage. It is gone.

## What waiting costs

The experiment needs an idle core, so it can't be among the tests. What can be tested anywhere is the cause: CPU time, against the same cluster at rest as the control.
By that measure 0.6.0 still asked as much while it waited as while it worked, or twice as much. Most went to dialling, and to the TLS set-up of each try.

Now, once no member has answered for 4 s, a node of a crowd pauses after every try, not only after a round. It also dials and asks strangers less often, and leaves the known voters out of those.

| Cores used by 40 nodes, one run each | 0.6.0 | 0.6.1 |
|---|---|---|
| At rest | 0.98 | 1.17 |
| Three members without a leader | 1.93 | 1.14 |
| After a power cut, waiting for two voters | 1.04 | 0.48 |

## Still open

That did not make the experiment better. It was run in pairs, each cluster on one core that other work shared, at a load average of 40 to 250.

| Nodes | 0.6.0 | 0.6.1 |
|---|---|---|
| 48, and 40 | No verdict | No verdict |
| 30 | Back after 24 s | All nodes were up after 48 s, but it was not well for 60 s on end within 300 s. The machine's load tripled meanwhile |
| 30, on other cores | 19 s | 56 s |

So on a saturated core 0.6.1 may be worse. The likely reason is the [third witness](two-voters-err-alike.md), which stays because it prevents a wrong answer.
Most of the later complaints were statuses that reached no voter within their 500 ms. The changes were not measured singly.

## A further attempt, which failed

The status, discovery and the watch's probes have fixed timeouts, and each one that expires moves a node's calls and watches to other members. They were made to grow with the calls' patience,
and a starting node asked less often the slower the answers were. This ran three times on an idle machine, each cluster on one core, asking for 20 s of health within 60 s.

| Nodes | Without the change | With it |
|---|---|---|
| 32 | Back after 18, 19 and 24 s | 20, 21 and 23 s |
| 44 | Back after 30 and 37 s; once not | Back after 49 s; twice not |
| 56 | Once not back; twice not well even before the cut | Three times not back |
| 68 | Never well before the cut | Twice not back; once not well before |

The status of a saturated cluster reported a lost quorum less often, but no cluster came back sooner, so the change was not kept. In several runs that ran out of time the number of nodes that were down was still falling.

No test is marked as expected to fail, because no short one would show the bug. The failure counts only where the same cluster is well on the same core without a fault, and a restart that succeeds already takes 18 to 49 s there.
So a verdict takes an idle core and over two minutes, and on a shared machine the control fails as often as the restart. The experiment is the test.

**Cost.** From 20 nodes on, a call may wait up to 1.25 s longer after an election, and some 3 s after a longer outage.

**Tests.** `test_a_crowd_that_waits_for_the_catalog_leaves_it_room_to_start`, which fails on 0.6.0; `KvTest.ANodeOfALargeClusterTriesAFailingCatalogOnlyAFewTimes`.
