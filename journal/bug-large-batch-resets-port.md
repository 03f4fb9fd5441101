# Large batches that arrive together reset other calls (open)

**Found by** a tester of the catalog's fixes. It came with [the budget for arriving messages](bug-c10-uploads-pass-budgets.md).

**Shows as** `RESOURCE_EXHAUSTED` for valid uploads and for other users' calls to that node, and then 10 s or more of refused connections. The Python client retries.

**Cause.** gRPC's quota is one for all connections. Near it, gRPC resets arbitrary calls and refuses connections, and its estimate of the pressure falls slowly.
The quota is a sixteenth of the memory, and at least 640 MiB. So the tester's cases pass on a machine of 125 GB, while four batches of 250 MiB still fail on one of 4 GiB.

**Not fixed.** These were weighed, and none was built:

- Without the quota, the same uploads can exhaust the node's memory, which is worse. A machine of 4 GiB has no room for a larger one.
- gRPC tells no message's size before it is whole, and can't pause a read. If reads took turns, an idle upload would keep the others out.

**Test.** `tests/ingest/test_large_batches.py`, expected to fail.
