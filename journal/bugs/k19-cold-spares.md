# Hedged searches set cold spares thrashing

**Found by** the [runs on 240 machines](../measurements/cluster-runs.md), where searches took 25 to 45 s. A longer wait before a hedge was the cure, and was unproven.

**Showed as** searches of up to 301 s on 24 local nodes whose disks all took 40 ms for a read, with nine calls in ten hedged.
Each node had one core and a cache of 14 MiB, of which its own sketches fill 8. `experiments/gateway/cold_spares.py` repeats that.

**Cause.** Both the cost of a move and the test for a busy disk assumed that the spare's disk is sound. So a call that waited for its disk was hedged, also when every other disk was as slow.
The spare read a sketch, which kept its own calls waiting and pushed its own sketches out. Later searches then avoided both nodes, which moved more work without any hedge.

**Fix.** Each node measures how many times slower than a sound disk it reads, and says so in its replies. Work leaves a node that answers only for a disk that can help:

- A spare that is N times as slow is worth a move only after N times the wait, or after 4 s.
- It is not worth one while the first node's disk delivers at 40% of the spare's pace.
- A later search goes round a slow node only to a sound disk.

The call carries that limit and the spare checks it, so it holds for a gateway that has never heard from that spare. A silent node's work moves as before, to any disk.

Two searches a second, all nodes on four cores, one run each at load averages of 50 to 150:

| Disks | Searches | Before: median, hedged, read | Now |
|---|---|---|---|
| All at 40 ms | 60 | 7.3 s, 633, 1,230 MB | 0.28 s, 16, 32 MB |
| Those, and two that hang | 30 | 5.2 s, 451, 708 MB | 0.9 s, 56, 14 MB |
| All at 150 ms | 30 | 43 s, 1,631, 546 MB | 41 s, 12, 28 MB |

A build that never moves work took 0.27 s at 40 ms. At 150 ms it took 6.5 s, on another placement of the segments. There a log of the fixed build showed no moves after the first searches,
and three disks with more reads of their own than they could do. A call that has queued for 15 s still moves to any disk. At 200 ms that set off no storm: 60 searches took a median of 24 s and read 76 MB.

**Not built.** A budget of hedges, as fetches have. Each of 240 gateways would have its own, and must allow a burst for two failed nodes, so together they would bound little. Nor would it count the moves of later searches.

**Cost.** A disk that was slow in the last 10 s, and has not read since, relieves a hung one only after up to 4 s. Calls and replies have new fields, which 0.6.0 ignores: such a node takes every move, as it did.

**Tests.** `SlowDisksTest` in `scatter_test.cc`, of which three fail without the fix; `Attention.WhereAllDisksAreSlowOnlyOneThatFallsBehindThemStandsOut`.
