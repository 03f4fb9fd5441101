# `SimulationOnSeveralDisks.KeepsThePromises` failed now and then under TSan

**Found by** whole runs of the suite, and T4 of [an earlier list](tests-that-race.md). Clients gave up with "the call timed out or was cancelled", or "each write outlasted sweep_grace_seconds". No answer was wrong.

**Cause.** The test is starved, and the system does not stall. The simulation's timers are the same in every build, and under TSan the upkeep that they drive fills the cores by itself.
Alone on four cores it used 3.8, over 60% of that in pings, liveness and the loops of storage. With several disks, each call on a file also changes threads twice, so a put waits for a core many times.
The harness then ends every call after 100 ms, whatever timeout the node asked for, so no retry can succeed. The means over 10 s of seed 11 were:

| Cores for one run | A put's CPU | Its wall time | Puts over 100 ms | Searches' calls over 100 ms |
|---|---|---|---|---|
| 3.8 | 1.2 ms | 27 ms | 9 of 456 | 215 of 552 |
| 1.3 | 2.3 ms | 171 ms | 100 of 101 | 157 of 183 |

With 1.3 cores the clients got next to nothing done during the faults, and the test passed only because those ended within the clients' minute.

**Fix.** Under TSan alone, this test's timers and its cap on calls are four times as long. Its seeds, faults, workload, assertions and the clients' patience are the same, and the other builds keep the old times.

| Four runs on four cores of a busy machine | Passed | Each took |
|---|---|---|
| As it was | 3 of 8 | 63 to 133 s |
| Most slow calls are spared the cap (tried first) | 2 of 4: writes still outlasted the grace of 300 ms | 98 s and more |
| Times stretched | 12 of 12 seeds | 50 to 84 s |

A second reader accepted that the test was wrong, and asked that a disk's outage be stretched with the timers, or its races would narrow. It now is.

Setting more cores aside in ctest was rejected, since that does not hold on a machine that others use.

## The other simulations, on a starved machine

Five of the 24 sanitized shards then failed in CI, on a host that took much of the CPU. Eight shards on seven cores, with 40% stolen, repeated it: seed 6 failed in four tests and seed 7 in one, with the same messages and no wrong answer.
Seed 6 passed on two cores of its own. So the cause is the same: a call has 100 ms and a write 300 ms, however little CPU the test gets.

Each test now measures at its start how long three threads take for 50 ms of work each. Its timers and its pauses between faults are stretched by that ratio, rounded down, and at most eight times. With over one and a half cores it is the test that it was.
A second reader accepted that, if the stretch is printed and the release build keeps its times. Both now hold.

Under TSan, with under half a core each, eight of ten runs of seed 6 passed. So it still needs some CPU: the clients' minute is not stretched.
