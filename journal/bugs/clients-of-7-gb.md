# The analysts' processes were killed at 7 GB

**Found by** the run at full size on 0.9.0, whose 1,000 searches with rows were lost with them.

**Cause.** It was the benchmark. Each of its processes stands for fifty analysts, and kept up to three million whole rows of every unfinished search, which is 0.6 GB of pairs. Twelve slow off-time searches then make 7 GB.
This is by reading and arithmetic: that run was not repeated.

The client itself holds little. These streamed a scan of 5 million rows on five busy cores, one run each:

| Streams at once; GB in all | Peak, GB | Without `mallopt` |
|---|---|---|
| 1; 1.3 | 0.41 | 0.33 |
| 16; 5.4 | 0.88 | 0.56 |

**Wrong guess.** The allocator's settings in `memory.py`. They cost 0.3 GB here, and stay.

**Fix.** The benchmark keeps only the members' times, 16 bytes a pair, and the few rows whose records it fetches.

**Still so.** A large fetch takes 3 to 4 GB, [in the arenas of its threads](../decisions/fetching-from-holders.md).
