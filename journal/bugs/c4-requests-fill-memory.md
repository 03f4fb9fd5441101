# Calls without a token, or one tiny batch, took all of a node's memory

**Found by** the upgrade tester.

**Showed as** 1.3 GB for each refused call of 400 MiB, and 2.4 GB for a batch of 200 bytes with 100 million null records.

**Cause.** Arrow's Flight server takes in and copies a whole message before the node sees the token. A batch was converted whole, however many rows it claimed.

**Fix.** The node serves Flight's three calls on gRPC itself, each as a stream, so it checks the token before it reads. A batch goes to its operation in parts of 64 MiB, counted as they will be stored.
Parsed JSON is charged too, and may take 512 MiB. gRPC's own compression, which inflates without a limit, is off. See also [the budgets](c10-uploads-pass-budgets.md).

A processor of gRPC's metadata could have checked the token under Arrow's server. But its refusals carry no `extra_info`, and it helps with none of the rest.

**Cost.** About 150 lines of wire format that Arrow had provided. Big-endian uploads are refused. Compressed uploads are decompressed by one thread.

**Tests.** `tests/ingest/test_plain_flight.py`.
