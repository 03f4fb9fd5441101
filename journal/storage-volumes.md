# Volumes, the seal, and repair without a leader

## The problem

Ninety-five million batches must not each cost a catalog record, and three races must be impossible: a paused
writer committing what a sweep deleted, or what a repair did not copy; and a node counting as a copy on an old disk.

## One writer ever, and a seal in place of epochs

The starting design gave a volume an epoch, put it in object names, and let writers take turns. Volumes are cheap
(about 75 bytes), so a writer can abandon one instead. Then only the process that opened a volume knows its next
number, names never repeat, an address needs no epoch, and the fence is one bit that never goes back. Because
seals, commits and releases are all for good, a sweeper may act on a lagging catalog. The only deletion that needs a
synced one is of a volume that the node has no part in.

The first sketch had writers seal their own volumes when full or idle. That fails twice: a writer that seals at once
fences its own uncommitted objects, and a dead writer seals nothing. Holders seal instead, and the record does not
even name a writer. Idle raw volumes get a day rather than ten minutes: with batches arriving through 1,000
gateways in turn, each gateway is idle for 1,000 s, and the catalog would again grow by one record a batch.

Released objects are a second set that only grows. With one set, a retried commit whose first try had landed, and
whose object had since been compacted away, would bring back a deleted object.

## Repair claims before it copies

Copying and then swapping the slot is not enough. A swap that timed out can land after the copier's own sweeper has
deleted the files, as those of a volume that is not its own. So the copier first enters itself as the slot's heir.
The sweeper treats an heir as a holder, and withdrawing changes the record, so the late swap fails its guard. The
claim also settles disagreement between nodes, which leaves rendezvous hashing only the job of spreading the work.

A slot changes hands only when every live object is copied. Taking it with gaps would restore the other objects
sooner, but would give up on a node that may come back with the last copy.

## What guards the disk

The owner is the name of a folder, not a label file, so flipped bytes can't make a disk anonymous. A catalog
founded anew under the same cluster id would make every file look like garbage; a node with data therefore refuses a
catalog that has never heard of it.

## Cost at full size

`experiments/storage/scale.cc`: 1,000 nodes, 130,000 raw and 70,000 index volumes, an in-memory catalog, one node
running. Processor time, one run, on a shared machine.

| | |
|---|---|
| Keys and values | 15 MB |
| Start, with loading the catalog | 641 ms |
| Idle for 10 s (the node holding nothing) | 7 ms |
| Status | 244 ms |
| A look at the balance, every 200 s at this size | 96 ms |
| A scan after a node changes state | 132-145 ms |
| Planning for one lost node (1,359 volumes) | 7 ms |
| Planning for a lost rack of 40 (48,483 volumes) | 268 ms |

The first planner sorted all nodes for each degraded volume, four times a second. It was replaced before being
measured: a node needs only its own rank, and knows after a few draws that it is not in the first eight. The last
row would still have kept a core busy, so reviews are held to a tenth of the time. Letting any later choice step in
after a few seconds would also have put slots in the wrong rack whenever the right nodes were merely busy.

## Not done

Small sealed volumes are never merged. A restart seals the open volumes that the node is part of, so a rolling
restart leaves up to 12 raw volumes behind for each gateway that is writing.
