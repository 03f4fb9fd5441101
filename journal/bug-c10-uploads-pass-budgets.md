# Plain uploads passed their budgets

**Found by** the client tester (K16).

**Showed as** a gateway of over 4.5 GB, from six appends of 400 MiB, or one compressed batch of 1.7 GB.

**Cause.** Nothing counted a message before its operation did, and the limit on a batch held only on the wire.

**Fix.** gRPC has a quota for what is arriving, beyond which it ends calls retryably. What has arrived is charged to `PortMemory` before each copy or decompression, until the operation has taken it.
A batch may have 512 MiB once decompressed. Messages under 1 MiB are never kept out.

gRPC doesn't tell a message's size before it is whole, so the quota can't choose whom to refuse.

**Cost.** While several batches of hundreds of MiB arrive at once, another call to that node may be ended too, and is then repeated.

**Tests.** `tests/ingest/test_plain_flight.py`; `PortMemory` in `tests/unit/net`.
