# Ingest stalled for over 2 s in the test of an upgrade

**Found by** runs of `test_upgrade.py` on a busy machine: 2.4 s under 0.5.0, and later 2.8 s. The next longest stalls were 1.85 and 1.70 s, each as a node was stopped.

**Cause of the 2.8 s.** Arrow imports pandas when it makes its first table. The clients now import it before they start.

**Cause of the others.** We had blamed a stopping gateway, whose append tries eight times to write to peers that it can no longer call. It does, but the client has moved on by then.
The long stalls came when the stopped node led the catalog, whichever the gateway was. A node passes the lead on as it stops, and that call failed: a local cluster sent SIGTERM to the whole process group, so etcd had
already closed its port. Every commit then waited for an election. A rolling restart meets this again and again, as the new leader may be the next to go. The systemd unit signals only `corrowd`.

**Fix.** A local cluster does the same. The test's limit and workload are unchanged.

| Seven nodes stopped in turn, twice, beside one writer; load average about 130 | Longest stall | Stops with a stall over 0.6 s |
|---|---|---|
| Before | 0.99 s | 6 of 14 |
| After | 0.43 s | 0 of 14 |

Whether the first stall, of 2.4 s, had this cause is not known.

**What is left.** On a shared machine the test then passed once, with 1.01 s, and failed twice. One stall, of 3.05 s, was the machine's: no node had been stopped, and three other clusters stood
still in the same three seconds. The record of the other, of 2.32 s, was not kept. So the test still needs a machine that does not stall.

No test is marked as expected to fail. No cause in Corrow is known that one could bring about, and marking the upgrade's own test would hide a new stall.

**Cost.** None.

**Test.** `test_stopping_a_node_leaves_its_member_to_it`.

## A second attempt

This is part of M8 of the list for 0.8, and is still open. `python -m experiments.gateway.restarts` restarts nodes that share one core with programs that never rest, beside one writer.

| The longest append, s | Before the stop | As the leader stops | Until it is ready again |
|---|---|---|---|
| Seven nodes and ten such programs, four restarts | Not taken | 0.87 to 1.66 | 0.85 to 2.34 |
| Thirteen and three, beside other clusters' starts, three restarts | 0.74 to 1.00 | 0.32 to 0.65 | 1.33 to 2.16 |
| The four restarts after those | 0.14 to 0.18 | 0.18 to 0.35 | 0.26 to 0.53 |

**The wrong guess** was that the lead is not passed on in time. The longest stalls came while the node started and rejoined, though that is also the longest of the three periods.
The logs show writes that left the starting node as too slow, and a client that moved between gateways.

With every node let run for 4 ms in each 100, appends took up to 6.1 s with no restart, and up to 8.1 s with one. So no step of an upgrade was found that waits needlessly, and nothing was changed.
To keep writes off a node that has just started was not tried.

`test_stopping_the_leader_stalls_no_append` starves nodes in that way, and is expected to fail.
