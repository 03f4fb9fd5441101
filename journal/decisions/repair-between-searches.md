# Repair between searches

**The problem.** With two of 14 nodes destroyed, searches' p99 rose from 1 s to 8 s or more. The target was twice the healthy p99, with a repair at most twice as long as on an idle cluster.

**Cause.** The rate limit never bound. A repair cost about 65 ms of CPU for each MiB written, since a coded fragment is read seven times over and each slot takes two commits. All heirs began at once, each with four
jobs of two 4 MiB steps, so nearly the whole repair was under way together. And it ran above long searches, which have a low priority in the kernel.

| Option | |
|---|---|
| Pay more for each byte while searches lack cores, as [before](../bugs/repair-starves-searches.md) | It pays after the step, and only for coded data. Removed |
| A low priority for repair's threads | Our first plan, dropped on paper. Most of the work is the holders' and the transport's. A pool's thread that a repair starts would keep that priority too |
| Repair's steps as units in the searches' scheduler | Dropped on paper. A step mostly waits for other nodes, and would hold a core's turn meanwhile |
| Wait between steps while the node has a search's call, for up to four times the last step. After a search, use a job for each two cores, and on fewer than eight cores one step of 2 MiB read at a time | Chosen |

A volume that can lose no more machines gives way to nothing. Recoding gives way too. The scrub was left alone: it reads 16 MiB a second on its own node.

Fourteen nodes on three cores, with open-loop off-time counts at 40% of the capacity, each checked. One run each, and other work shared the cores in the second.

| | Before, 10 million entries | Now, 5 million |
|---|---|---|
| Healthy p99 | 0.71 s | 0.70 s |
| p99 from the failure to the repair's end | 22.1 s | 1.44 s |
| The repair: idle; beside the searches | 9.0 s; 27.3 s | 7.4 s; 21.2 s |

So the p99 is just over its target, and **the repair's time misses its own,** at 2.9 times. The waits and the smaller steps were not measured apart.
One run with 10 million entries showed no gain, at 25.9 s. It took its rate from three free cores, and a whole test suite had just started on them.

## A load beside slow disks

A load's write never left a node for being slow, so it waited out 12 s for each. Now one of up to 1 MiB a node leaves it 2 s after it is late, unless a node has asked it to wait for room.
Larger writes [still wait](patient-writes.md).
