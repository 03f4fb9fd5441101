# Overload where each node has a large share

## The problem

On twelve real machines of one core, with 156 million entries each, a standard count costs a node 110 ms, so the cluster can do about three a second.
At five a second the median was 41 s and nothing was refused. Each search made 426 calls, of which 191 were repeats and 137 were hedged.

One constant, 60 ms, decided what a long search is. Every standard search passed it, and then:

- It dropped to the low priority, behind the first 60 ms of all newer searches. So all were late together.
- The door left it out after 2 s, and its gateway stopped counting its wait.
- A shape's cost was learnt from first calls, which end after 0.5 s. So searches seemed cheaper as load rose.
- Queues were compared by 250 ms, or two searches. Chance made nodes look slow, so their calls were hedged to cold spares.

## Options

| Option | |
|---|---|
| A larger constant | On paper. Where searches take 1 ms, each new scan would hold them up for that long |
| One queue by age and the logarithm of the work, with no low priority | On paper. An endless scan comes first in the end, and a pick waits for its units |
| A lane for each doubling up to 1 s | On paper. Nodes' estimates differ, so they would serve in different orders, and a search ends with its last node |
| Long means 16 times the usual work, from 60 ms to 1 s | Chosen. [It was tried before](../bugs/collapse.md), in patches that were not applied |

With it:

- A short call counts at the door by the work that it still needs, however old it is. Long calls count by user, so one user's scans shut nobody out.
- What is known to need over 1 s has a lane of its own, and is refused first.
- No wait is taken to be shorter than that of a call which has had no turn. That should show a queue for the disk, but has only a unit test.
- A cost is learnt from a whole search. An unfinished one can only raise it.
- Queues are compared by about a dozen calls of the search's own lane.

Their gains were not measured apart.

## Results

`python -m experiments.gateway.large_shares`: six nodes on three cores. A usual search costs each 120 ms, and a dear one 6 s. Sixty users try each search once, and every count is checked.
These are single runs of 20 s, on a machine at a load of 70. The best rate is what the cores would give at the cost of a search alone.

| Times the best rate | Of that rate, meanwhile | Median; worst, s | Calls for each answer | Hedges | Probations | Picks' worst, s | Last answer after the end, s |
|---|---|---|---|---|---|---|---|
| 1.5, before | 37% | 12; 18 | 22 | 243 | 15 | 0.07 | 13 |
| 3, before | 13% | 20; 30 | 40 | 193 | 7 | 0.10 | 16 |
| 0.6, after | All | 0.62; 1.1 | 6 | 0 | 0 | 0.07 | 0 |
| 3, after | 86% | 2.3; 3.2 | 6 | 8 | 1 | 0.05 | 1 |
| 3, and a tenth as many dear ones | 49% | 2.3; 4.2 | | 6 | 1 | 0.31 | Over 38, the dear ones |

In the last row each node had its own session. The kernel shares cores by session, so one node's low priority yielded nothing to the other on its core. The script now puts all in one.
It then lost most of its cores to the machine's other work. Of what it got, usual searches had 103% at three times the rate, 80% at ten times (median 4.7 s), and 95% beside dear ones, **which were all refused**.
A later run had its cores:

| Times the best rate | Of that rate | Median; worst, s | Refused | Dear searches |
|---|---|---|---|---|
| 3 | 83% | 2.2; 3.7 | 69%, and 2 of 51 picks | |
| 2, and dear ones | 66% | 2.2; 2.7 | 60% | 12 refused, 1 answered, 2 given up by the script at 45 s |
| 0.5, and dear ones | 43% | 0.69; 1.9 | 25% | 5 given up at 45 s, which need 62 s of all cores |

So beside dear searches **80% is missed,** and usual ones are refused though they alone would fit. Our guess is that the low priority's wait for a core counts in the stretch, by which the door multiplies.

`./dev bench stragglers`, in rows of 8 s at a load of 200, shows no difference beyond its noise:

| p99, s | Healthy | One has a sixteenth | Two paused | Two killed | Beside endless scans: picks; standard |
|---|---|---|---|---|---|
| Before | 0.28 and 0.85 | 0.74 | 0.43 | 0.35 | 0.86; 0.93 |
| After | 0.39 and 0.29 | 0.46 | 0.58 | 0.48 | 0.62; 1.5 |

## What remains

- Standard searches are one class. In a flood of them, another user's also waits 2 s or is refused, so twice the p99 is missed.
- While cheaper searches fill the cores, no dear one gets in. Those under way get about a twentieth of a core.
- A shape that a node has not seen costs the mean, so in a flood a first pick can be refused.
- None of this measures 500 machines, where the busiest node has three times the mean work, and one hedge makes dozens of calls. There the old code collapsed at two searches a second.
- A hedge's first reply cancels the whole call that it relieves, with the work that this has had.
- A usual search of over 1 s a node is long work, where only the number of users is bounded.
