# Voters asked for the lead with no fault

**Found by** the run at full size on 0.9.0, with 63 requests, and seen again in idle clusters on a crowded machine.

**Cause.** A leader counts as slow after three late answers. They were timed one right after the other, so a single busy stretch of some 100 ms gave all three.

**Fix.** One answer is timed at each step, which is every 0.3 s. So the leader must be late at three separate moments, before it is on time at three.

**Cost.** A slow leader is replaced at least 0.6 s later.

**What idle voters do.** Seven idle voters took 0.48 cores together, on a crowded machine: 0.29 in etcd, which woke 3,300 times a second, and 0.06 in gRPC's threads.
Each member gets a heartbeat every 50 ms, and is asked for its status some times a second. Slowing those would slow every failover, so they stay. What a voter does for 500 nodes was not profiled.

**Test.** None forces it. `./dev bench appends --only faults` shows that a slow leader is still replaced.
