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
