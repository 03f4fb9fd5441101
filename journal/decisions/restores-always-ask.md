# A restore always asks, and what comes later is salvage

## The problem

Five open bugs (K33 to K37) had one cause: the information does not exist.

| Bug | What no disk can show |
|---|---|
| K33: a restore on three or more old disks ended without the last writes, and asked nothing | That a disk is old |
| K34: a late removal was given up after any write | Whether users have relied on what it would remove |
| K35: a friend's late values could not be searched if their batch was kept apart | Which history they should join |
| K36: an event was in two late datasets | Which of two differing tries was acknowledged |
| K37: new users, drains and write-offs were lost | Anything about them |

0.8.0 applied a late write in place whenever it could argue that nobody would notice. That argument needed a trace of every write that changed nothing (`affirmed`), a trace of every release that left no
such trace (`untraced`), strides over freed versions, and a comparison of late batches by their contents. Each part had been added for one counterexample.

## The options

They were weighed on paper. Only the last was built.

| Option | Against |
|---|---|
| More witnesses: memos on more machines | It moves the threshold from three old disks to some other number |
| Ask only when there is a doubt, as before | K33 is the case without one |
| A dry run against a scratch catalog, committed on agreement | Reading a segment needs its volume in the real catalog, so the reader would need a second one too |
| Save all, then ask | A last batch that is saved can't be taken back. A true disk that came before the agreement would then give only salvage, if the batch was a failed try |
| **Save what is known to have been committed, and propose the rest** | A recovery lists the disks once more, after the agreement |

## What was built

- The review is the old list of doubts, with a line for each dataset's snapshot and one for users, drains and write-offs. So there is no new message, and 0.8.0's gateways and clients can show it and agree to it.
  An attempt ends only if each of its own lines has been agreed to. An agreement that a disk overtakes therefore covers nothing new.
- An unconfirmed last batch gets a made-up appender, and its snapshot's id depends on that. It was random at each attempt, so no review could have named the id. Now it comes from a salt in the catalog and the ids of the tries.
- One agreement also covers the users, and the files if nothing is in doubt. The files are named by a digest of the objects on the disks, which repair does not change.
  With a doubt they are not offered: they may be half of a write whose other half is on the missing disk, and the operator is in a hurry to get writes going.
- With over two machines unread, the recovery asks before it begins, which makes two agreements. Every restore passes through that state while its nodes start. Beginning then would seat every volume on the first few nodes, and could replay an earlier epoch because the latest is not yet in sight.
- After `declare-lost` it still asks only if it has a doubt. No backup is involved, and the declaration is the operator's word.
- A late tag is only listed, even if its snapshot is there. It would otherwise change what `expire` may take.

## What it costs

- A disk that comes a minute after the agreement gives salvage, where 0.8.0 would have put it in place on an idle dataset.
- A friend's late addition whose earlier one is gone is listed by column and run. 0.8.0 copied it.
- A write that changed nothing leaves no trace, so a late disk can't show that it was missed. It holds no data.

## A second reading

It was made by someone who had written none of this.

**The changed fault tests.** No workload or seed had changed. The deleted tests all check writes that were applied in place, or the traces that barred those. Five checks had become looser than the contract needs, and were tightened:

| Test | What had slipped |
|---|---|
| A voter that hung and wakes during a restore | Its 25 s had become 25 s for the agreement and 25 s more for the count |
| `LateTurns` | It dropped all repeated events before comparing. The old check was tried, and fails at several seeds: two datasets do share batches now, as the contract allows. But no event may be twice in one |
| Two tests of writes that only three old disks had | They took any further doubt |
| A tag whose name has been given again | The same |

The recorded time that now starts at a new writer's first event is the new rule for live time, and no loosening.

**Found and mended.** Each test was seen to fail.

- A dataset and its salvage share versions. A backup of another history may have freed one, and the dataset then answered "expired" after a review without a doubt. The drawn restores show it at seed 1.
  Refusing the single step does not work: within one history a dataset may name a version, drop it, and see its sibling free it, and the datasets are replayed one after another. So the outcome is checked, and the review names the runs.
  The rows are not brought back, since a release is for good and somebody had deleted them.
- Salvage of such a dataset took the freed version for whole, and so could not be searched at all.
- A late declaration of a key was neither applied nor listed.
- The review said that no agreement covers a silent node's files, but an agreement during the recovery covers every node that it hears next. Such a review now offers no files.

**Left as contracts.**

- `declare-lost` asks only if it has a doubt. To miss a write in silence it needs an old disk besides the lost ones. An ordinary cold start can't see that either, and whoever suspects one can restore instead.
- A node of 0.8.0 that reads late disks applies them, and 0.9.0 no longer leaves the traces that would stop it. Writing those only for the hours of an upgrade would bring back `affirmed`. The upgrade page says to have one release first.
- A writer that gives neither `after` nor `since` would record the time of batches that old disks have hidden. The Python client always gives `after`, and is held back. Marking the run as resumed after every restore would cost each healthy one some recorded time.
