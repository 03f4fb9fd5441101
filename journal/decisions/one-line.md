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

That replaced the third set of threads, the six favoured users, the demotion of busy users, the moving limit of short work, and the count of long users at the door.

## Floods

A record of each node's queue during a flood showed two more causes:

- Each gateway forecast from its own node's share, so like searches got sizes from 50 to 140 ms. The door saw only the lanes up to the newcomer's, and let in twenty at once. Now sizes are scaled by the share, and a newcomer waits for all that is due before it.
- A node with a long queue was put on probation, its spares got long queues, and then they were. Under load only a stretch of five times the usual now accuses a busy node.
