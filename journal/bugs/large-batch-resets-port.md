# Large batches that arrive together reset other calls

**Found by** a tester of the catalog's fixes. It came with [the budget for arriving messages](c10-uploads-pass-budgets.md).

**Shows as** `RESOURCE_EXHAUSTED` for valid uploads and for other users' calls to that node, and then 10 s or more of refused connections. The Python client retries.

**Cause.** gRPC's quota is one for all connections. Near it, gRPC resets arbitrary calls and refuses connections, and its estimate of the pressure falls slowly.
The quota is a sixteenth of the memory, and at least 640 MiB. So the tester's cases pass on a machine of 125 GB, while four batches of 250 MiB still fail on one of 4 GiB.

**Fix.** The node chooses whom to turn away, before gRPC does. gRPC tells no message's size, but the kernel counts each connection's bytes. Every 5 ms `Arrivals` takes what has come while a call waits, less what was delivered.
Beyond the budget it keeps the furthest message and the smallest, and ends the others' calls as unavailable. gRPC's quota is now [larger](lone-upload-reset.md), and only a last resort.

**Turned down.** No bound at all lets the uploads exhaust the node. If reads took turns, an idle upload would keep the others out. A server of our own on HTTP/2 would know each size, but replaces too much.

**Cost.** A thread that wakes 200 times a second while clients call, and two locks for each message. The refusal has no `extra_info`, and gRPC does not promise to send its text, though it does.
Calls that share one connection can't be told apart, so a small upload beside large ones of the same client may be refused with them.

**Test.** `tests/ingest/test_large_batches.py`; `Arrivals` in `tests/unit/net`.
