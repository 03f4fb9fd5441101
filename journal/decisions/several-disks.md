# Several disks a node

## The problem

A node had one folder for raw records, the index and etcd's log. A storage machine has a dozen disks, so its operator had
to choose between RAID, which pays for redundancy twice, and a stripe, where one dead disk is a dead node: 29 TB to rebuild
for the loss of 2.4. The behaviour is in [docs/disks.md](../../docs/disks.md).

## Where the disk is known

| Option | For | Against |
|---|---|---|
| A node for each disk | No new code | Twelve times the members and heartbeats. Placement must learn of machines, and "two machines" becomes 24 nodes in every count |
| The catalog names each slot's disk | A dead disk is one edit | A new stored format. Writers must choose disks of other machines. Disks need identities that survive a change of bay, and a clone has the same one |
| A union of file systems under one store | No change above it | A failed sync or a full disk is a state of the store, so one disk's would stop all |
| **A store for each disk, and a map from volume to disk in memory** | The catalog, repair and the status need no notion of a disk: `missing` already says all. Changing bays is free | A dead disk is an edit for each of its volumes, 256 to a transaction |

Only the last was built. The map is made by listing the disks. It is no exception to "the catalog alone says what exists":
it says where to look, and the inventory holds it against the catalog.

## The races

| Race | Rule |
|---|---|
| A disk acknowledges a write and dies before the commit | Its volumes are sealed in the transaction that reports them |
| A fragment's first part goes to the dying disk and its last to another, which then has a finished file with a hole | A volume keeps its dead home, where all fails, until it is sealed and no repair holds its lock |
| A repair ends on the dying disk, and clears `missing` after the report | Report at once, and again under the volume's lock. The record is always written, so a late transaction's guard fails |
| The status shows a disk as failed before its volumes are reported | It is `silent` until they are, and a silent disk's machine counts as lost |
| A write or a removal that hung lands after the disk is back | A bay takes no disk until the last one's calls have returned |
| After an unmount, making a volume's folder makes its parents on the root disk | The folder's device and inode are checked first |
| An old disk is back, and a volume is on two | The one with more of the slot is the home. The other's files stay until every slot is whole |
| One disk is mounted twice, and each bay deletes the other's files as spare | The second bay is refused |
| All holders' disks were away for a moment, so every slot is wholly missing and waits for an heir that has nothing to copy | A holder that has files of the volume checks them first. Before, it did not for slots over 64 MiB |
| A full disk has rot. It can't mend it, and its node is writable, so no other node would | The holder marks the slot as `leaving`. Retiring a disk is the same mark on all its slots |

## An empty folder

An unmounted mount point and a new disk are both an empty folder. A command that formats a disk does not tell them apart:
the operator runs it on the wrong one as easily. So the test is whether a file system is mounted right there.

## A disk that hangs

A thread in the kernel can't be called back. Failing only new calls would leave the search workers, the repair workers and the
upkeep stuck one after another. So calls run on threads of the disk's own, with their own copy of the bytes, and a caller is set free when the
disk is given up. A node with one folder skips this, since it has nothing else to serve.

Five local nodes on one overloaded machine, 8,000 records of 63 kB, all in the kernel's cache; two runs each, by turns. The figures are the nodes' CPU time.

| | One folder | Two disks |
|---|---|---|
| Warm fetch, for each record | 158, 163 µs | 176, 187 µs |
| The load | 6.7, 4.5 s | 5.8, 5.6 s |

So it costs about 20 µs a record, beside a seek of 8 ms. The load's difference is within the noise. It has not been measured on real disks.

The hang is judged by one small read of the label through the same threads, not by the age of any call: removing a large folder can rightly take
a minute. It is counted in ticks, so that a paused process does not wake to find all its disks dead.

The fault harness found one mistake here. An unreadable label was removed and then written anew. On a dead disk whose folders still
worked the removal succeeded, and the next look took it for a full disk that had never had a label. The new label now replaces the old one by a rename.

## Capacity

A weighted round robin was the first idea for dealing volumes. But each writer has its own dealer and opens about twelve volumes, and a round
robin's first round is even whatever the weights. Instead a node passes its turn with the chance `1 - size / largest`. With equal sizes that is the old
dealer exactly. The index stays equal on all nodes: it is a thousandth of the bytes, and all of the search work.

## Testing

The planted bug, a node that does not report a dead disk, was missed twice. The trial replaced each dead disk, the new disk's first scrub ended at once, and a scrub ends
with an inventory, which found the loss. With the disks left dead, the workload's failed reads found it. The trial now also aims at a run that no one reads until the end.

The simulation does not catch that bug, since it scrubs five times a second. Without the bug it passed 52 seeds.

A trial with real mounts, of 60 to 300 MB in memory, ended with every record right. A lazy unmount under load showed as `absent` within a second and left the mount point empty.
An empty file system mounted there was in service 0.4 s later.

## Not done

- Volumes are not moved between the disks of one node. A new disk takes most new volumes, and those that its node's larger share brings.
- Repair of a disk starts at once. A delay would spare a loose cable some traffic, but the repair is dropped anyway where the disk has been checked again.
