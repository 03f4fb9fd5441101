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

## Details of 0.9.0, moved from docs/formats/notes.md

A label does not say whether its pack was committed. So after a restore, a live run's packs stand in for its lost index only if some of them add up to its `raw_digest`.
A reprocessed run that has lost its index takes the records of the version before only if its `inherits_from` names that one. A version from before 0.6.1 lacks that field,
and needs `raw` again if a recovery has found none of its segments with records.

| For | The note holds | Written |
|---|---|---|
| A live batch, in its segment or alone | The batch, and the run's record so far | Before the commit |
| A merged or converted segment | The whole run: its record, recorded time and segments | From committed records |
| A new writer of the live run; any write whose [memo](../../docs/formats/notes.md#memos) lags | The same | Before the answer |
| A change, such as a load or a [removal](../../docs/formats/datasets.md#removals) | The change, and the whole of each run that it names. Runs beyond 4 MiB go in notes of their own | Before the answer |
| A batch that is stored, and that a quota then refuses | Its label, marked `refused`, so that no recovery takes it | Before the answer |
| A tag | The tag, and the whole of the live run | Before the answer |
| `finalise` | Only the [level](../../docs/upgrading.md#for-developers), which every note has | Before the answer |
| A restart | Each dataset's revision and live run, and all tags | At the end of a recovery, after new notes of all changes |
| A claim | The index volumes of the present history | Once late disks that show another history of its epoch have been read |

A write is acknowledged only once all changes in the snapshot that it returns have notes. Missing ones are added with the next write, or after `abandon_after_seconds`.
A write-off may give up any note, so after one all changes, tags and live runs get new ones.

Each note has an **epoch**, which names one history: the catalog's from one recovery to the next. A recovery takes the Unix time in seconds, or one more than the highest epoch that it finds.
If old images hide an earlier recovery and the clock is wrong, its epoch may be too low. When the hidden notes turn up, the catalog takes a higher one, and claims its own notes.

A memo says what no note does: which nodes are members, which nodes and users were removed, which nodes' keys are revoked, and how far each dataset and live run had got. It also repeats all tags.
Among the removed users it lists each `Grant`, as `=KEY HEX`: the readers of a dataset (`grant/dataset/NAME`), or changed rights (`grant/user/ACCOUNT`). The greatest epoch and count wins.
The first nodes of seven machines each keep the latest in `data/memo`: its length and checksum, of 4 bytes each, then a [`Memo`](../../proto/cluster.proto).
Its `datasets` are a `Reached`, followed by a [`Supplement`](../../proto/memo.proto).
The node adds the name of its cluster, and keeps the last memo of each earlier epoch until it may delete files. It ignores another cluster's. One from before 0.7.0 has no name, and is deleted if its disk has no fragments yet.

A memo is written before the answer to any write, drain, write-off or removal, and within 5 s of any other change of the catalog. The answer waits up to 0.5 s for four machines to sync it, or three if no more are up.
During a recovery no memo is replaced. A user who is removed then is added to the one that each keeper has.
A load's memo bears the revision of its dataset's last note or batch, so loads that were noted together cause one write.
If too few sync it, a write notes the live run instead. An append does so at once while memos take over 0.1 s and three times as long as it did. So three machines always show that an acknowledged batch was committed.

### Recovery

The first node that is up does it. If that one restarts, fails or can't reach most others, the next goes on from its last commit. Meanwhile nothing is deleted,
and no node can be drained or removed.

1. All volumes are sealed. Every node that the catalog, a memo or any node's list names gives its fragments, their notes and its memo. Removed users and nodes are removed again. A node that starts later, or gets a disk with a memo, removes the users that this shows as removed, and such nodes as have neither run since the restore nor been let back in.
   A node's key is revoked or let back in by the latest word: the backup's, the memo's, or that of any node's file `keys`, which it gives before it enrols.
2. The latest epoch's changes are replayed in order, each if it names the secret of the one before. An earlier epoch supplies only changes that the latest names, and segments of the very same batches. All segments and packs are committed again, on the nodes that have them. Those that a later change frees are not looked for, and are released if the backup has them.
3. Tags come back, and so do those of the live run's [last batches](../../docs/formats/notes.md#the-last-batches) that are confirmed.
4. The review names the snapshot that each dataset would have with the other last batches. Steps 1 to 4 are repeated until an administrator has agreed to every line of it. So far only committed writes are saved, and no note is written. After `declare-lost` it asks only if it has a doubt.
5. Those batches are saved, and the restart is written. Every node checks that it still has what was found on it.

### Witnesses

A machine is **lacking** if it does not answer, or has a disk that is out of service or [new](../../docs/formats/storage.md#files). Every acknowledged write survives two machines.
So with at most two lacking, what was not found was never acknowledged.

| If | The recovery |
|---|---|
| A node or disk is unread | Has a doubt, but not for two whose release is kept out. With over two machines lacking it asks before step 2 |
| More than two machines are lacking | Has a doubt that writes may be missing |
| A memo shows more than the disks do, as when three are old | Has a doubt |
| The backup is of a history that a later restore did not follow | Has a doubt. The backup's history stays, and the other's writes are late |
| A dataset has a run that another history has freed, as when it shares that with [salvage](../../docs/formats/notes.md#late-writes) | Has a doubt. The dataset can't be searched until the run is deleted |
| Two restarts have one epoch, and there is no claim | Asks before step 2, since it can't tell which is the later. Take the other history's disks away until it has ended |
| A disk that it has not read comes into service after its end | Lists all disks again, while writes go on. All that the catalog names becomes readable, and [late writes](../../docs/formats/notes.md#late-writes) are found |
| Too little of a volume is left to tell its code | Marks it `code_unknown`, and neither repairs nor deletes it |
| A segment has no copy | Marks the version as `unread/`, and finds its packs by their labels, and those that are left of the freed versions before it. It also keeps each pack whose label it can't read |

A disk gets a new [label](../../docs/formats/storage.md#files) before it is first read, so no image of it counts as read too.
If a later listing misses a running node, its disks are read again, but their review stands.

### Late writes

These are writes of an earlier epoch that the catalog lacks. They are [salvage](../../docs/restore.md#disks-that-turn-up-later): a doubt offers those that are whole as the dataset `NAME.late-DIGEST`, one for each epoch.

It has each late version of a run, in order, with new snapshot ids and the same records. Of a live run it has a closed copy, from where the two histories are known to part.
The copy leaves out the rows whose segment or pack is on no disk, or has been released, and their time. Beside such a gap it takes any whole try that is not known to have failed.
Its `copied` says which rows and tries it has, and a later copy leaves those out. It may still have the same events, from another try.
A friend's values for a run that was live hold for no version of that run if the batches that they were added to are lost.
The snapshot's id shows that, or else the run's newest appender, which the friend's version keeps as its `tries_digest`.

A doubt's digest covers its writes, so any that turn up later need another agreement, and get another dataset. No node deletes a file while a doubt is open.
A load that was under way at the backup is not reclaimed until files may be deleted, nor while disks are still unheard after a recovery that lacked over two machines.
An index object that no run names and no disk has is no longer counted as committed. It is not released, so late writes whose disks leave again can still be salvaged.

A batch that nothing confirms is no late write if at most two machines were lacking, and it has under three copies or the recovery took another try in its place. If it was acknowledged, a memo shows that once its disk returns.

### The last batches

A batch's note does not say whether it was committed. It comes back if:

- the disks have all of it, and it would have passed an append's checks;
- it starts where the run ends, and agrees with any later note or memo;
- its writer is not known to have been replaced by then; and
- it holds all the events and records of any other batch that fits as well. If none does, the administrator is asked.

A batch keeps its snapshot id only if a later note or a memo confirms that very try. From any other on, the run gets a new [appender](../../docs/formats/datasets.md#snapshot-ids). The old ids are then refused.
