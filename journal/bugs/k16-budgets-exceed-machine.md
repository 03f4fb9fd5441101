# The default budgets added up to more than a machine of 4 GB

**Found by** a bulk load on 240 machines, in which the kernel killed 14 nodes: see [cluster-runs.md](../measurements/cluster-runs.md).

**Cause.** Each budget had its own rule. On 4 GiB they were 1,365 MiB for sketches, 1,536 for loads, 1,024 for appends and 1,024 for other nodes' writes. Clients' messages had none.

**Fix.** `MemoryPlan` sets them all. It first takes what the documented limits need, and 512 MiB for the rest. Loads and sketches share what is left.

The load was not repeated on real machines, so the first kill there is still unexplained. Searches, compaction and the catalog have no budget of their own, and must fit the 512 MiB and whatever else is unused.

No budget counted what the allocator keeps of freed memory either. A node that has over two thirds of the machine's now gives that back at once.

A node was then told that it had 4 GiB, and given 706 MiB of ballast for the rest of a full cache. It took a bulk load in batches of 256 MB, beside appends of 480 MiB and of two million events, requests of 6.5 million objects, and searches.
Its peak, by the kernel's count, was 2,776 MiB. No control group enforced the limit.

**Cost.** On 4 GiB, 806 MiB of sketches and one load at a time, where it was two. From about 9 GiB on, only the room for other nodes' writes changes, to a quarter.

**Test.** `MemoryPlan.TheBudgetsFitEveryMachineOf4GBOrMore`; `tests/ingest/test_large_batches.py`.
