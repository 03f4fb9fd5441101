# Recovering a catalog from the disks

## The problem

A backup was taken 50 batches into a live run of 150, and restored with every disk sound. The last 100 batches were gone. The backup's own tag
failed too, because compaction had merged its segments and the sweep had deleted them. No object said what it held.

## Options

These were weighed on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| Every node logs the catalog's changes to a data disk | Exact, and knows nothing of datasets | One more replica of the catalog, and no help for a lost segment. Without a sync before each answer it loses the last commits |
| A note after each commit, before the answer | Every note is a fact | A second sync in a row for each batch |
| A label before each commit | No further sync | Two loads that race for one revision both have labels, and nothing says who won |
| Labels for batches, notes for all else | Batches pay bytes only; rare changes pay one write | The last batches need reasoning |

A batch can be judged from its label because a run has one writer at a time, and each label shows the run as last committed. So a later label confirms
the batches before it. Only two tries of one writer, with different content, at the very end, can't be told apart. That goes to the administrator.

## What had to change, or was wrong at first

- Compaction deletes the batches' labels. A merged segment's note therefore holds the whole run. Notes can name segments that are gone, so
  the rows are tiled anew from whatever the disks have.
- A batch that waits for its turn was stored before it was checked. A refused one, say with a time in the future, would have come back. Now it is checked
  first, but for its event numbers, which depend on the batch before. The recovery checks those.
- A batch without events stored nothing, yet the next one starts from its watermark. It now stores a note, and so costs a sync that it did not.
  At first each such note replaced the last. That broke up the volume's set of released numbers, and the test of a batch's commit failed at 1,564 bytes,
  for a limit of 1,500. Compaction now merges them, 64 at a time.
- A load that was under way at the backup would have been aborted by upkeep, and the objects of its recovered runs released.
- A second restore finds the notes of two histories. Epochs and a note of each restart settle which counts.
- Which packs to commit is read from the recovered segments' addresses. Taking all packs of a volume would have kept those of failed writes for ever.
  The price is that one node reads the index of all recovered events. That has not been timed at size.

## A pack's contents

Packs list their events at their start, for about 14 bytes a record. The head ends in its own checksum, so the checksum of the whole head is a constant.
It can thus be read by an ordinary address, with hedging and rebuilding, by a reader who holds no index.

Segments got a fourth copy beside coded packs, which survive three losses. That is 27 bytes more for a record of 63 kB.

## Details of 0.5.0, moved from the manual

It falls to the first node that is up. Each of its commits leaves the catalog as sound as a later backup would be, so after a crash
it starts over. Meanwhile nothing is deleted, compacted or reclaimed.

1. Every node lists its disks' fragments, and reads their notes.
2. Changes are replayed in order, each if it names the secret of the one before. Its runs are saved first, at the furthest state that a
   note shows, in the fewest segments that the disks have. Their objects, and the packs that they point to, are committed again.
3. The live run is extended by its last batches, as below.
4. Tags come back. Notes that the backup names and the disks lack are released. The changes get new notes, and the restart is written.

| Found | The recovery |
|---|---|
| A node or a disk is unread | Waits for it, or for an administrator to write it off. |
| More than two machines are lacking | Also needs an agreement that writes may be missing. It keeps a batch whose packs it can't find. |
| A coded volume without its first fragment | Rebuilds the pack's head for each possible `K`, until one names that `K`. Packs without a head need one fragment more. |
| Too little of a volume to tell its code | Marks the volume `code_unknown`. No parity is derived for it, and none of its live fragments is deleted. |
| No copy of a segment | Marks the version as `unread/`, since its packs are not known. |
| A disk that was written off is back | Lists all disks again, while writes go on and nothing is deleted. It settles those marks, and gives back slots that were out of reach. |

- It starts where the run ends, and leads to the state that any later note shows. From level 5 that state has the sum of its batches'
  ids, which tells two tries of one batch apart.
- Its writer is not known to have been fenced by then.
- It would have passed an append's checks: it repeats no event number, and overlaps no other run.
- No batch with other content meets these conditions. If one does, the administrator is asked.

| Since the backup | After the restore |
|---|---|
| Loads, reprocessings, batches, reverts and tags | All that were acknowledged come back, with the same snapshot ids and addresses. |
| A write that was never acknowledged | It comes back whole, or not at all. If not, a snapshot that already showed it is refused. |
| A writer that was open | It goes on. If you agreed to doubts, open its run again, and go on from its watermark. |
| Users, drains and write-offs | They are as in the backup. |

A restore that is interrupted finishes by itself when all founders run again. Once the restored catalog has had a leader, a file
left on a founder that missed the restore is ignored. To restore again, copy a backup to every founder again.

## A recovery that never ended

The independent check (checking-0.5.md) restored twelve machines of one core without a backup. The recovering node read 16 segments at once to learn which packs they
name. Format 4 stores exact values by row, so that reads each segment whole. Its pings then took 3 to 5.6 s, the holders seemed silent, a read was given up, and the
recovery started over: 14 times in nine minutes. The cause is inferred from the logs. It now reads two segments for each core. **That has not been tried on those machines.**
The real cure is to keep what has been read from one attempt to the next, and to store each segment's packs in its footer.
