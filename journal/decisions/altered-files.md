# Files that change under a running node

**The problem.** With the scrub held still, the status said "can lose 2" while only two disks had some records. Destroying those two lost them. A pass of the scrub takes 40 hours at the observatory.

1. An extent is cut short while its node runs, and one lost record is read and repaired. The file grows over the other lost frames, so not even a start sees the cut.
2. A disk's `objects` is emptied. Its label is still there, so it stays `up`, and every repair fails on the missing folder.
3. A frame rots and is repaired. Then extent and table both go back to their sizes before the repair, and the rotten frame counts again.

## Noticing

| Option | |
|---|---|
| inotify | No delay, but it reports the node's own writes too, and its queue overflows, so a listing is needed anyway. Not built |
| Compare modification times | It would find an overwrite in place too. But a `touch` of all files would have 6 PB read again. Not built |
| Take the whole disk out of service and open it anew | Least code, but one cut file costs a read of 2.4 TB. Used only when the folder is gone |
| **List the folder, and compare each extent's size and identity** | Every tenth check of the disk, and for each status, so that `wait` knows of all that came before it |

The identity is the inode and the time of birth, since a new file often gets the inode of the one just deleted. A write checks its own file first, or it would hide a cut.

| Processor time, with cached inodes, on a machine with a load average of 230 | |
|---|---|
| A listing of 300 files, which is one disk after three years | 1.2 ms, and no read. Twelve disks take 0.14% of a core |
| A listing of 50,000 | 167 ms, or 1.7% of a core |
| The check before a write, through the disk's own threads | 14 to 17 us, of 1,000 us for a write of 90 kB. No sync is added |

No spinning disk was used. Inodes that are asked for every ten seconds should stay in the kernel's cache.

**The first try took the node's own work for another's.** A file that was made and swept between two steps of a listing passed for a stranger, a dozen times in a test of 1,500. The last look now holds the lock under which files are made.

## What follows

Reporting just the frames beyond the cut would spare some reading. But a shorter file may be another file, a write that the cut took may yet be committed, and a repair under way may yet call it whole.
A dead disk has the same three problems. So the volume is fenced in the same way: sealed, with all its objects missing on this node. Repair then reads each one, and fetches only those that fail.
Readers still try such a slot. A file that vanishes is forgotten and nothing is deleted, so one that is moved away and back serves again.

For the third case, a repair blanks and syncs the rows that it replaces, and drops the extent's line from the summary. Without the second step a start would believe the summary and never read the table.
Only a write that replaces a frame pays for this.

## A cut during a write

A cut between a write's check and its first byte was hidden by that write, since no call of Linux makes a write at an offset depend on the file's size.
Writing the checksums first, which lie at the frame's end, narrowed the gap to that between two calls, but did not close it.

A file that grows over a cut has zeros where its end was. So each extent keeps its furthest checksum in memory, the **end mark**. A write that moves the mark does so under a lock, and reads the old one back in between.
Before its sync it reads the new one. That is two reads of four bytes from the page cache, and no sync.

| First idea, or kin | Why it was not enough | Now |
|---|---|---|
| Read back the last *synced* end | Two writes overlap: one hides a cut in the other's frame, which is not synced yet | The mark is the furthest checksum *written* |
| Only report the cut | The file has its size back, so a start before the report believes the table | The rows are blanked and synced, so every frame must be found whole |
| The last frame is removed | Its hole looks like a cut, and zeros are no mark | The hole spares those four bytes, at the cost of one block |
| A part is sent again | It would write the mark anew, over the cut | It writes around the mark |
| The first write after a start | No mark is known | It is read from the last frame, before the check of the size. If that sector is bad, the write goes without |

**What is left** equals silent rot, and is the scrub's to find: a cut in that gap when the mark is 0 (one in 4 billion), or when the node also dies in the next millisecond.

**Tests.** `Survey.*` in `store_test`; `AlteredFile` in `cluster_test`; and `test_wait_knows_of_files_that_are_altered_under_a_live_run`.
`Survey.ReadsNothing…` expected no read of its 3,000 writes and its surveys together. It now expects exactly the writes' 4,499.
