# One line for dear searches

## The problem

Beside dear searches, cheap ones were refused and sound nodes were put on probation, and no dear one ended. Reading the code gave five causes:

- A search of an unknown shape had up to 1 s at the usual priority. One dear search also raised the forecast for all of its shape.
- Dear work has a low priority, so it waits for cores. That wait went into the node's stretch, by which the door multiplies and the review accuses.
- Six users shared the low priority evenly, so all crawled together.
- The priority was only the kernel's. That holds back no read, and nothing at all between nodes that share a core in different sessions.
- A user's dear searches counted toward the 16 that the user may have.

## The rule

**A search's gateway ranks it, and all nodes serve by that rank.** Its size is the time that it needs of each core of the median node.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What is dear | A size of 1 s. A node foresees it from the rows that 10 ms of work have covered, and hands the call back | The shape alone: an off-time search is a standard one with other numbers. A multiple of the usual size: among picks, standard searches would be dear |
| Who says so | The gateway, by the median node | Each node: among 500, one always begins in a burst, and would put a standard search behind all scans |
| A wrong guess | A class of size needs a sixteenth of its lower limit as work done. So a cheap search stays at the head of the line | |
| The order | By class (1 s, 4 s, 16 s and so on), then by the gateway's time of day. Each of a user's searches counts as later by those before it | By age alone: a scan of an hour would stop all others. Ages also differ on arrival |
| Admission | None. Calls wait on the nodes, and the head of the line gets every thread | Leases from one node, which would need a successor, and leave nodes idle while a search waits for its last |
| The disk | No unit starts for 30 ms while far cheaper work runs | A class in the disk's queue, which reads from the kernel's cache pass by |

A node tells the stretch and the waits of cheap searches only. A dear search accuses nobody. A call that waits in a line that moves is never given up.

That replaced the third set of threads, the six favoured users, the moving limit of short work, and the count of long users at the door.

## Floods

A record of each node's queue during a flood showed two more causes:

- Each gateway forecast from its own node's share, so like searches got sizes from 50 to 140 ms. The door saw only the lanes up to the newcomer's, and let in twenty at once. Now sizes are scaled by the share, and a newcomer waits for all that is due before it.
- A node with a long queue was put on probation, its spares got long queues, and then they were. Under load only a stretch of five times the usual now accuses a busy node.

## Results

`python -m experiments.gateway.large_shares`: six nodes on three cores, where a usual search costs each node 70 ms and a dear one 6 s. These are single runs of 20 s on a machine at a load of 100 to 400, which left them 2.3 to 2.8 cores. Every count was checked.

| Half the capacity, beside dear searches | Usual ones refused | Their worst, s: alone; beside | Probations | Dear ones ended in 45 s |
|---|---|---|---|---|
| Before | 20 of 84 | 1.4; 2.8 | 6 | 0 of 7, and one was refused |
| With the line | 0 of 72 | 1.2; 0.55 | 0 | 1 of 9 |
| And all but the last change below | 1 of 66, and 2 of 80 alone | 1.2; 1.2 | 0 | 1 of 6 |
| As kept, with only 2.2 cores, so at three quarters of the capacity | 4 of 79 | 2.9; 3.9 | 1, and 3 alone | 0 of 8; five in 100 s |
| As kept, at 0.35 of it, beside 25 and 32 dear ones (`--dear-share 0.6`) | 0 of 37 and 51 | 0.81 and 0.58; 0.83 and 0.54 | 0 and 2, and 0 and 1 alone | Given up at 22 s |

One run is left out, in which the nodes had 1.2 to 1.7 cores: it refused 4 usual searches alone and 5 beside dear ones, and its flood got 29%.

A dear one needs 13 s of all three cores. In that run, which waited for them, eight came within 10 s and ended in the order of their coming: after 58, 90, 98, 112, 142, 175, 191 and 198 s.

| Ten times the capacity | Of the best rate | Median; worst, s | Hedges | Probations | Worst append, s |
|---|---|---|---|---|---|
| Before | 57% | 4.7; 8.0 | 110 | 11 | |
| With the line (four runs) | 66 to 95% | 3.2 to 5.0; 8 to 10 | 53 to 122 | 5 to 11 | |
| And the cures for floods | 87% | 2.7; 4.0 | 0 | 0 | 0.25 |
| As kept, with only 2.3 cores | 65%, or 85% of those cores | 4.6; 6.8 | 0 | 0 | 0.42 |

The best rate is that of three whole cores, and the clients share them. The two cures for floods were not measured apart.

- **Deleting the demotion of busy users was a wrong guess.** One user's short searches seldom show as many calls on a node, and in `./dev bench flood` others' median went from 39 to 53 ms. Such a user now goes to the head of the line while others search. The runs after that were too noisy to show a gain.
- **A limit of 1 s refuses by chance at half the capacity,** if a search takes a node 0.2 s. It is now 16 times what the search takes, up to 4 s. A flood's searches wait that much longer.

## What remains

- Nothing here has run on 500 machines. A dear search's later calls go direct, so its gateway may make 500 handshakes, which hold up that node's cheap searches.
- Beside one user's flood, others' p99 is still two to three times that at rest.
- A search of under 1 s is not dear. If very many like it wait, it is refused after 4 s, and the client tries again.
- Short of overload, a cheap search still puts a sound node on probation now and then, with or without dear ones.
- Smaller dear searches that fill the cores starve larger ones.
- A cheap search whose page takes over 60 ms needs a place in the memory budget, and dear ones may hold them all.
- Where nodes share cores, the deal evens out a flood's queues badly: two nodes had 3.5 s while three had none.
