# Hedged searches set cold spares thrashing: reproduced, and open

**Found by** the [runs on 240 machines](cluster-runs.md), where searches took 25 to 45 s. A longer wait before a hedge was the cure, and was unproven.

**Tried.** 24 local nodes with `cores = 1` and a cache of 14 MiB, of which their own sketches fill 8. They held 72 segments of 250,000 rows, and got two counted searches a second, on a busy machine.

| | Median | Calls | Hedged | Read |
|---|---|---|---|---|
| 20 searches | 0.02 s | 480 | 0 | 45 MB |
| 30 more, with all nodes on four cores, and every disk at 40 ms a read | 301 s | 11,269 | 10,159 | 1,419 MB |

The caches filled, and no search failed. It ran once, and the cores and the disks were not slowed apart.

**Cause.** Inferred from the code. A node whose reads take much over 15 ms does not count as busy, so a call that waits for its disk is hedged, also when every other disk is as slow.
The spare reads a sketch, which keeps its own calls waiting and pushes its own sketches out. Nothing bounds the share of calls that are hedged, as a budget does for fetches.

**Not fixed.** No fix was tried, for lack of time. The first to try is such a budget for calls to nodes that answer pings.

**Test.** None yet. Seven nodes with no cache, small segments and reads of 60 ms did not show it in four searches.
