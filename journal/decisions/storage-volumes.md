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

## Details of 0.5.0, moved from the manual

### Incarnations

Each start of a node draws an **incarnation**, and puts it in the member record. Only the latest counts, since an earlier one may
still run, on a machine that was replaced:

- Every transaction and heartbeat of a process is conditional on that record. One that finds another's incarnation there exits.
- A holder's answer to a write names its incarnation. The writer accepts only the one that was in the record when it opened the volume.
- A starting node asks other nodes whether a process already serves at its address, and exits if so.

### Disks

Each of a node's disks has such a folder `objects`, and beside it a file `label` of 16 random hexadecimal digits, filled with noise
to 16 KiB so that no file system keeps it in its metadata. The label only
tells a running node that the disk still answers and is still the same one. A node's slot of a volume lies on one disk, which the node finds by listing them.

When a disk goes out of service, its node seals the disk's volumes and records all their objects as missing. A slot on a retiring disk, or one that
lacks objects on a disk that takes no writes, is marked as **leaving**, and another node takes it over.

### Writing

A node opens a volume on nodes dealt in turn, in distinct racks where there are enough, and is its only writer
ever. It takes turns on several: for segments as many as there are nodes (at most 256), for packs up to 12.
Live batches add one every 10 s at most, unless none will do. Each node has its share of the data slots of coded volumes, since only those are fetched from.
A writer leaves a volume at 64 MiB of segments, or at 1 to 256 GiB of packs, the more the larger the cluster's data.

A write goes to the nodes that rank best, and returns once every slot has synced. If a node fails, or stays silent
for as long as makes a write late, the writer starts again in another volume under a new name. A write of up to 8 MiB a node also leaves a
node that is late by more than the lag of the best spare. A load's writes don't, and bear at least 1.2 s of silence.

The object exists once a transaction commits it, which fails if the volume is
**sealed**. Sealing is the only fence:

| Who seals | When | So that |
|---|---|---|
| A starting node | Before it checks its disk | Nothing that it lost can be committed later |
| An heir | Before it copies a slot | Nothing is committed that it did not copy |
| A holder | Before it deletes an uncommitted fragment | A paused writer can't commit what is gone |
| The first holder | Before it recodes the volume | Nothing is committed that it did not recode |
| A holder | When the volume has been idle for the grace period (144 times that if it has live packs) | An empty volume can be erased |

A node takes no writes while less than 1 GiB, or a twentieth of a smaller disk, is free, and takes them again
once there is room; likewise after any other failure to write. After a failed sync it takes none until it restarts. Either way it is `unwritable` and
still serves reads.

### Recoding

A volume of copied packs is recoded once new packs are coded, the volume is whole, and its record has not changed for the grace period.
The holder of its first slot does that, one volume at a time, at the rate of repair:

1. It seals the volume, enters a new attempt in its record, and releases what any earlier attempt wrote.
2. It lays the live objects end to end, and cuts them into **cells** of up to 4 MiB. Each seven cells are a coded pack, a **stripe**.
   The transaction that commits a stripe notes it in the volume's record.
3. It stores the **map** like a segment: a label of `CRWM` and the message `Stripes`. A restored catalog finds the recoding again by it.
4. One transaction moves the record to `recoded/ID`. The copies are deleted after the grace period.

Addresses stay the same: a reader translates them through the map, and one that finds the copies gone looks the volume up again.
A record that lies across two cells takes two reads. The stripes are released once every pack of the volume is.

### Repair

A holder records in its slot the objects that it lacks. It finds them by listing its disks at each start, by a
failed read, and by scrubbing, which reads each disk's extents in order and goes on after a restart where it was. It then fetches them itself.

Another node takes over a slot whose holder has been down for the repair delay, is draining, can't write what it
lacks, or has lost the whole of a slot of over 64 MiB. All nodes rank the candidates by rack and by a hash of
volume and node; the first claims the slot as its **heir**, and every 2 s one more may, up to eight (in a worse rack, after 5 min). The heir copies or
rebuilds every live object and then swaps itself in. If the holder comes back first, it keeps the slot. Each node
works on four volumes at once, those that can lose the fewest more machines first.

When more than two nodes that hold data, and more than a tenth of all nodes, are down at once, the likelier cause is a
starved catalog or a broken switch. Each of them is then awaited for 15 repair delays, or until the crowd has shrunk.
A node that had been down for a whole delay before the crowd formed is not.

An object is **stranded** if the nodes that are up have too few of its fragments. The heir copies all the others, takes
the slot with the stranded ones as missing, and names the old holder as its **former** holder. That node keeps its
files, and is asked for the missing objects, until the slot is whole. The volume counts as degraded until then.
An operator may write stranded objects off. They stay live, so no fragment of them is
deleted, but repair and the status pass over them.

A node deletes a fragment that is released, uncommitted in a sealed volume, or no longer its to hold, once it has
seen it so for the grace period. It keeps the last kind while the volume is degraded, and names itself a former holder
if it has a stranded fragment.

### Adding and removing nodes

A new node takes writes as soon as it is up. While nothing is left that can be repaired, a node with less than 85% of the mean
bytes of segments, or of packs, takes over slots from fuller nodes. For packs, it is the mean for a node of its capacity.

`drain` moves all of a node's slots to others, with no loss of redundancy meanwhile. It is refused if fewer than
five nodes would stay, or fewer than two more than the widest volume has slots. Once the node holds no volumes
and is stopped, `remove_node` drops it from the status.

## Details of 0.9.0, moved from docs/formats/storage.md

A node opens its own volumes, on different machines and in different racks, and is their only writer. A write returns once every slot has synced. If a holder fails or is slow,
the writer starts again in another volume, so no write has less than full redundancy. If the holder is silent, the writer also pings the rest of its rack.

A lone writer takes turns on a volume of segments for each node. The more volumes others have made, the more segments it puts in each, eight volumes at a time.

The object exists once a transaction commits it. That fails unless the holders' incarnations still add up to the volume's **fence**, modulo 2⁶⁴, so nothing is committed that a restarted node may have lost.
A volume made below level 7 has no fence. A commit also fails if the volume has been **sealed**:

| A volume is sealed before | So that |
|---|---|
| A starting holder checks its disks, if there is no fence | Nothing that it lost is committed later |
| A slot is copied or added, or the volume recoded | Nothing is committed that was left behind |
| It stops counting as data of a holder that is down or draining | A paused writer can't commit a first object whose holders have left |
| An uncommitted fragment is deleted | A paused writer can't commit what is gone |

### Reading

A node reads from its own disk unless that has been slow, and otherwise from the holder that has been answering best. If that fails or is late, it also asks another,
or rebuilds the bytes from seven other fragments. A read is not late while its holder has it queued at a disk that is merely busy. Such extra reads are normally kept under 2% of all bytes.
A batch of a large fetch rebuilds around three late holders at most, or one silent rack and one more. It waits for any others, unless they are down, silent for 4 s, or 16 s late.
Once only silent holders are left, it waits four times as long as the slowest answer took.

On each disk, writes, searches and small fetches go at once. Large fetches wait for small ones, and then go oldest request first. Repair, scrubbing and recoding also wait, and take at most half the time of a busy disk.
The scrub stops for large fetches, for up to a quarter of its time.

### Repair

A holder finds what it lacks at each start, by [watching its files](../../docs/disks.md#watching-them), by a failed read, or by scrubbing, and fetches it again. If it is down, draining or unable to write, another node claims its slot as
**heir**, copies or rebuilds the objects, and takes its place. The volumes in most danger go first. Every node has a turn in the end, and a holder that no heir relieves
mends its slot itself. A fragment that is damaged on every holder is put together block by block.

While a node searches, it repairs in small steps between its searches, with at least a fifth of the time. A volume that can lose no more machines gives way to nothing.

| A node that is down is replaced after | If |
|---|---|
| `repair_delay_seconds` | Normally |
| A quarter of that | The data can lose no more machines |
| 15 times that | Over two nodes, and over a tenth of all, went down together. The likelier cause is then a broken switch |

A rack and a few nodes elsewhere make no such crowd: each is judged by itself. Once most of a crowd is back, the delay of the rest starts again.

If some objects can't be rebuilt from the nodes that are up, the heir takes the rest. The old holder stays on record as a **former holder**, and keeps its files until the slot is whole.
Any other node that turns up with such fragments enters itself as the former holder. Otherwise a node deletes a fragment once it has been of no use for `sweep_grace_seconds`.

A node takes over a slot that shares a machine or a rack with more of its volume than it would there, if a quarter of its room is free. A node with under 85% of its share of the data takes over slots of sealed volumes from fuller ones. One with under 60%, such as a new node, takes any until it has its whole share.
Segments are shared equally, since their holders do the searching, and packs by capacity.
