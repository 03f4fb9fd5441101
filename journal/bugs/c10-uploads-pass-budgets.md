# Plain uploads passed their budgets

**Found by** the client tester (K16).

**Showed as** a gateway of over 4.5 GB, from six appends of 400 MiB, or one compressed batch of 1.7 GB.

**Cause.** Nothing counted a message before its operation did, and the limit on a batch held only on the wire.

**Fix.** gRPC has a quota for what is arriving, beyond which it ends calls retryably. What has arrived is charged to `PortMemory` before each copy or decompression, until the operation has taken it.
A batch may have 512 MiB once decompressed. Messages under 1 MiB are never kept out.

Who is refused is now [the node's choice](large-batch-resets-port.md).

The first case still took 6.7 GB on a machine of 125 GB, and 2.0 GB on one of 4 GiB: both budgets were a sixteenth of the memory, however few the cores. They now have at most 256 MiB for each core.
A body is copied into memory of its exact size. A batch goes to its operation in parts of 16 MiB, whose records are copied, or each part would keep the whole message alive uncounted. The case then took 1.5 GB on both.

**Cost.** One more copy of the records of batches over 32 MiB. Batches in lanes must fit the smaller budget.

**Tests.** `tests/ingest/test_plain_flight.py` and `test_large_batches.py`; `MemoryPlan`; `PortMemory` in `tests/unit/net`.
