# Each short pause cost a fetch twice the last

**Found by** the [timing of 0.8.0](../measurements/checking-0.8.md#speed-again), where the slowest fetch of 40 records beside a paused node seemed to have gone from 168 to 381 ms.

**The wrong guess** was that [G3's fix](overload-collapse.md) excused the silence. A build that printed its figures showed nothing excused in any of 26 slow fetches.
Nor was it a regression: in seven more runs 0.7.0 took 220 to 521 ms. Why it had taken 168 three times is not known. The figure depends on how many pauses one gateway meets, and the client draws its gateway.

**Cause.** A node's patience with pings follows their round trips. A ping that waits out a pause of under a second counted as one, and so doubled it: 15, 39, 88 and 191 ms at four pauses in a row.
A paused node is noticed after twice the patience.

**Fix.** A late ping builds on the patience only if another node's was late at the same time, as under load. A lone one counts as a first one does.

    ./dev bench fetch --seed 8 --records 10000 --turns 3 --small-turns 10

| Three runs each, alternating, on 32 cores | 0.7.0 | Fixed |
|---|---|---|
| 40 records, a node paused, worst of 70, ms | 337, 246, 265 | 88, 81, 95 |
| A large fetch, the worst paused node, times as long | 2.13, 1.79, 1.93 | 1.29, 1.20, 1.27 |
| A large fetch, healthy, GB/s | 1.38, 1.34, 1.36 | 1.33, 1.25, 1.31 |

The fixed runs came just after floods on the same machine, and have all else of 0.8.0.

**Cost.** A node that alone keeps stalling is gone round more often. Two that keep pausing together still raise the patience.

**Tests.** `Health.OnePauseAfterAnotherIsStillNoticedSoon`, and `NodesThatAreLateTogetherEarnMorePatience` for what must stay.
