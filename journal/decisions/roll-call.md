# `latest` without the leader

**The problem.** With a voter paused, searches of `latest` had a p99 of 0.7 to 1.4 s. A read asked three members in turn, and each asked the leader, which asked all followers:
nine round trips from a node that does not vote. A paused leader cost an election. A paused follower cost 0.25 s in the read and 0.3 s in the watch, and a paused relay 0.25 s.

| Option | |
|---|---|
| A shorter election timeout | Dropped on paper. Busy machines would elect all the time |
| Read leases, which writers wait out | Dropped on paper. An answer would depend on clocks |
| Ask all members but two what they have applied | Chosen. No node sees a commit until three members have applied it, so one of those answers. Two round trips |

## What could have made it wrong

| Case | Rule |
|---|---|
| A member starts again, and has gone back until it hears from a leader. gRPC reconnects without a word | The question goes over a stream, which ends with the process. One read from the leader covers all from before the streams |
| A new voter is a witness that the reader doesn't know | Each answer comes with the list of members. Three must list a learner before it votes |
| As we know etcd's code, it sends an event just before it counts the revision. We did not reproduce that | The question makes a watch and cancels it, which takes the lock that covers both |
| A damaged member gives too high a revision | The watch must reach it within a try's time, or the leader is asked |
| The leader's node runs 0.6.2, and introduces no learner | No roll while any member does |

## Figures

`experiments/catalog/latest.py`: twelve nodes on ten shared cores, with a load average of 40 to 160. Each trial has about 1,500 reads, and checks each against the last acknowledged append.
The roll, the watch of five members and the earlier hedge to a second relay were not measured apart. These are the longest reads of two trials, in ms.

| Paused | Before | First version | With the roll kept when members leave | And made as soon as a node votes |
|---|---|---|---|---|
| Nobody: median; longest | 44; 203 | 9; 44 | 18; 111 | 10; 40 |
| Two followers | 691; 1,069 | 125; **528** | 181; 86 | 265; 90 |
| The leader | 832; 1,173 | 54; 43 | 119; **755** | 91; 52 |
| The leader and a follower | 1,291; 1,320 | 88; 55 | **1,060; 782** | 110; 57 |

We first blamed the third column on commits in flight. A log showed that only new voters were slow: they took up to 10 s to learn that they voted.
The 528 ms was not explained. Appends still wait for the election, 0.5 to 0.9 s. So does a read if the leader fails while a learner joins, or before a voter has heard from all members once.

Only the first members to answer last time are asked, and the rest after 10 ms. With 100 watchers on five nodes, etcd then used 1.0 cores, and 1.5 before.

## A slow relay

A node's patience grew with its own relay's slowness, so it never left one. Now one sync in N × 20 ms (at least a second) goes to the next relay after 40 ms regardless, and the node stays with the winner.
All nodes together make at most 100 such calls a second. It has a test with a relay that takes 120 ms, and no figure from real machines.
