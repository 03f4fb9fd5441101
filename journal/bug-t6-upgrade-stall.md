# Ingest stalled for over 2 s in the test of an upgrade

Found by runs of `test_upgrade.py` on a busy machine: 2.4 s under 0.5.0, and 2.8 s in this round at a load average near 190. **Only the second is explained and mended.**

**Cause of the second.** It lay between the first `open_run` and the first append, with no fault and no call under way. Arrow imports pandas when it makes its first table,
which took 0.4 s on a calmer machine. The clients now import it before they start. The limit and the workload are the same.

**What is left.** The next longest stalls of that run were 1.85 and 1.70 s, each as the writer's gateway was stopped. A stopping node closes its connections, and its
append then tries up to eight times to write to peers that it can no longer call, before the client hears of it and moves on. That took 1.3 s. A write should give up at once when
its own node has closed. It was not tried, for want of time.
