# Calls cost more with every run and dataset

**Found by** the list for 0.9.0, B95 and B96.

**Causes.** Under a quota each append added up every version that its writer owned: 260 ms at 26,000 runs.
Each status, and each round of warming, laid out every dataset under one view. The cache of those layouts was searched in order, and so was held to 2,048 of them. Beyond that each pushed out the next.

**Fix.**

- `SizeBounds` keeps an upper bound for each dataset, which follows its changes. Only a write that would take the bounds beyond the quota adds everything up, so a refusal is as exact as before.
- The cache is a map, and bounded by bytes alone. Warming passes over friends before it lays them out. The status keeps each dataset's line until that changes, and takes a view for each.

A stored total was rejected. It would be a new field that every removal, merge and restore must keep true, while a bound in memory may simply be dropped.

The gateway's CPU by `experiments/catalog/many_users.py`, with 26,000 runs and a quota. It is one run, on three crowded cores:

| Further datasets | Append, ms | Status | Count of one run | Memory, MiB |
|---|---|---|---|---|
| 0 | 19 | 5 | 7 | 147 |
| 2,000 | 16 | 20 | 6 | 168 |
| 4,000 | 23 | 39 | 8 | 173 |

**Still so.** The status has a line for each dataset, so it misses the target of twice the cost. A writer near the quota, or during a conversion, still pays for adding up.
Each friend over all runs takes tens of megabytes on every node, in the catalog's records, so 400 do not fit.

**Tests.** tests/unit/dataset/size_bounds_test.cc, and `Timelines.ThoseOfThousandsOfSmallDatasetsAreAllKept`.
