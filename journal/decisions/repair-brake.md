# When repair should wait, and what it may leave behind

## The brake

A starved catalog let the leases of 33 of 40 nodes lapse, and their repair starved it further ([scale.md](../measurements/scale.md), 4).

| Option | |
|---|---|
| A longer delay for all | It slows every real repair. |
| Ping a node that is down, and wait if it answers | A starved node may not answer, and a broken switch looks the same as death. |
| Hurry only the volumes with nothing to spare | With most nodes down, that is all of them. They already had a quarter of the delay, which fed the storm. |
| Stop while many are down | After a real large loss it would never start. |
| Await a crowd for 15 delays | Chosen. |

A crowd is over two nodes and over a tenth of all, so a rack of a large cluster is still repaired at once. Only nodes that
hold data count, or machines that died last week and were never removed would hold up today's single failure. Nodes in a
storm come and go, which resets their time, so one that stays down through it is soon the oldest and is repaired.

Fourteen nodes on one machine, default delays, three runs each:

| | Before | After |
|---|---|---|
| Five paused for 60 s: bytes copied needlessly | 20.3, 20.8, 14.2 MB | 0, 0, 0 |
| Two killed: time until all is repaired | 30.1, 29.9, 30.2 s | 30.1, 29.8, 30.1 s |

The price: a real loss of a crowd waits five minutes, unless an operator drains the dead nodes. The starved bulk load itself
was not run again.

### A rack and one more, and the last of a crowd

Ten racks make each a tenth, so one more node formed a crowd, and data with one failure to spare waited 300 s. And when a crowd came back,
the brake lifted with a tenth still down, whose delay had long passed.

| Option for the first | |
|---|---|
| Under the brake, repair the volumes that have lost two slots | With a third of the nodes away that is about 40% of those with four copies, and 90% of the coded ones. A start in stages would set it off. Not built |
| A larger crowd | It only moves the edge |
| Judge the rack that is hit worst, and the rest, each by itself | Chosen. If the rest is no crowd it is repaired as usual, and its volumes are those with the least to spare. A rack of over a tenth is still awaited |

For the second, a node's delay starts again when the brake lets go of it. A node that seems down itself keeps track too, or it would come back and find the others overdue.

Thirty nodes with default delays, one run each, on a machine with a load average of about 200:

| | 0.6.2 | Now |
|---|---|---|
| A rack of three and one more node: from down until all is repaired | Waits 300 s | 23 s |
| No racks. Ten are off for 45 s, and seven start: bytes read for repair in the next 5 s | 66 MB | 0 |
| Ten racks lose power. 18 nodes start, 8 after 45 s, and the rest in two steps of 4 s: the same, in all | 70 MB | 0 |

The first row needs only the first change, and the second only the second. Without labels for racks, or with two racks down, a crowd still waits five minutes.

## One object out of reach

A slot changed hands only with every object, because the absent holder might have the last copy of one, and would delete it
on finding itself replaced. So one rotten object and two dead machines left thousands of sound objects at one copy, and a
node with a lost object could never be drained.

More slots for the same volume would do for copies, but a coded slot is its fragment's number. An operator's command to give
the object up would leave the default unsafe. So the heir takes the slot with the stranded objects as missing, and records
the old holder, which readers then ask for just those.

Looking at the sweeper showed a worse fault. It deleted whatever the catalog did not assign to its node, however few copies
were left. After a restore from a backup that is every slot that had moved since. It now keeps such files while their volume
is degraded, and offers them by the same field.

## The status

`tolerates` went by leases, which last ten seconds. The status already asks every node for its counters, so one that does not
answer now counts as lost. The metrics at first went by leases, for fear of every node calling every other at each scrape.
On 80 nodes that costs each 12 MB, and 19 ms of processor time for a scrape of all. In proportion, 1,000 nodes would each pay
150 MB, and 1.5% of a core at a scrape every 15 s; a gateway has half of those connections anyway. But a scrape of all
was then quadratic, and one paused node held up every scrape for a second, or six at 1,000 nodes.

| Who finds the silent nodes | |
|---|---|
| Each node, in the background | No scrape waits, but it is still quadratic. |
| One node, which sends its findings and the catalog's state to all | It needs an election, and a node that alone has lost the catalog would report a quorum. |
| The first three that are not down, in the background (chosen) | A scrape makes three calls and takes the first answer. They call the roll only while they are asked, so a cluster without metrics pays nothing. |

A paused voter can also delay the catalog's status. So a scrape waits 0.1 s for both, and then gives the answer before.

## An object that is lost for good

It kept the status at "unreadable", `corrow wait` from returning, and its dead nodes from being removed.

| A write-off that | |
|---|---|
| Releases the object | Least code, but the sweeper would then delete what is left. A coded pack that has lost four of ten fragments still gives most of its records, and a disk may turn up. |
| Takes the runs out of the dataset | Changes what old snapshots hold, or makes `latest` partial without a word. And no record says which runs a pack serves. |
| Marks it, so that only repair and the status pass over it (chosen) | Reads fail as before, but now say that trying again is no use. It can be undone. |

The test of the runbook found that the run could not be stored again: reprocessing with the same content changed nothing.
Since packs don't name their runs, at first every version that was older than the write-off counted as different. That was
wrong twice over. `load` still said "already saved". And a reprocessing without `raw` made a newer version with the same lost
records, after which nothing could store them again. Now an upload that equals a saved run reads that run's addresses, if anything
is written off, and so knows whether it was hit. `corrow runs --lost` does the same for every run. `load` refuses such a run
and does not store it, since a load without `raw` would drop the records that are left.
