# Converting old segments, and the first upgrade with no stop

## The problem

A segment of formats 1 to 3 has no sketch. On 32 million rows, a search that cost 0.4.0 70 ms of CPU cost the first
build of 0.5.0 12.7 s: every row went through the exact engine 3.7 times. Nobody can load ten years again, and
snapshot ids and addresses must stay.

## Design

A conversion is a compaction of one segment, and shares its code (`live/rewrite.cc`): read the rows, encode them at the level in force,
label the result with its run, and swap it in with one commit that checks the old footer. So it has no state of its own, and
a crash loses one segment's work.

| Question | Chosen | Not chosen |
|---|---|---|
| Which segments are old? | A flag in the segment's record. Each node keeps the unflagged ones in a map, which follows the catalog's changes. | Reading footers costs a disk read for each segment at each start. A "done" mark is wrong as soon as a load that began before `finalise` publishes, or a backup is restored. A periodic scan costs every cluster for ever. |
| Who converts one? | The first holder of its volume that is up. It reads its own disk. If nothing is converted for `abandon_after_seconds`, anyone. | Jobs in the catalog, as for compaction, need a commit for each run and someone to make them. |
| Which versions? | Those that a change names. | A staged load's: its staging would not know the new object, and an abort would leak it. |
| Layouts in memory | A node copied a closed run's layout from revision to revision for ever. Now each node counts the conversions that it sees, and reads all runs again at most twice a second. A layout that lags names an object that is still there. | A count in the catalog: see below. |
| Room | Old objects stay for the grace period, so a fast conversion could double the index. A node pauses while its own disk is nearly full. | A fixed rate, which is too slow for one site and too fast for the next. |

No two versions share a segment: a revert names the old version again, and a reprocessing shares only packs.

A reprocessing or a search that still holds an old segment after the grace period gets a retryable error, as after a compaction.

## What failed

The first version counted conversions in `layout/NAME`, as compactions are, and dealt a volume's segments among its holders. Every unit test passed.
In the rolling upgrade, with thousands of tiny segments, it had not ended after 180 s, and ingest stalled for 2.6 and 3.4 s. No stall of the 21 restarts before had reached 1.5 s.
All seven nodes' commits collided on that one key, and a node's colliding transactions take turns with each other, its appends included. Each commit also made
every node lay out every run again. Now two nodes' conversions share no key.

## Restores

A backup from before the conversion names segments that are gone. Recovery looked for replacements only in runs that
had been live. It now does so for any version with a segment that it can't find, from the labels of the new ones. It reads each
of those to find its packs, though the backup knows them; so the manual asks for a new backup.

Such a backup also has level 4, and the status would have offered the way back to 0.4.0, which can't read the disks. A recovery
that takes in a segment of format 4 therefore finalises again.

## Measured

`experiments/upgrade/conversion.py`: five local nodes, eight full segments loaded by `70d5247`, on a machine with
four times as much work as cores.

| Two runs | First | Second |
|---|---|---|
| 32 million rows, of which up to 5 s pass before the nodes look | 11 s | 17 s |
| CPU of all nodes for each row, with three copies written | 1.0 us | 1.1 us |
| Most memory that a node added | 572 MB | 659 MB |
| Index for each row and copy: 26 bytes before, and 30 s after | 39 | 40 |

Between the two runs, old segments gained a sketch that is made in memory. The nodes' CPU for four searches in turn, in the second:

| | ms |
|---|---|
| 0.4.0 | 148, 55, 13, 14 |
| 0.5.0, not finalised | 14,472, 273, 195, 117 |
| 0.5.0, converted | 35, 29, 29, 15 |

So each node's first search after its restart is a hundred times dearer than before the upgrade, until its segments are converted.

Three runs of the rolling upgrade in `test_upgrade.py`, on the same machine. None had a failed search or a violation.

| Tiny segments converted | Longest stall of ingest | |
|---|---|---|
| 3,370 in 47 s | 1.8 s | |
| 3,455 in 28 s | **2.4 s**, over the limit | As a node of 0.4.0 stopped, with three other suites running. A call to the catalog timed out, and a write left that node only after 1.2 s. |
| 3,998 in 49 s | 0.8 s | The same code, without those suites. |
