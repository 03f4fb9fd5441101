# Restricting a dataset

**Problem.** Every user could read everything, so a blind analysis could not be enforced (issue 62). A restriction must fail closed on every path, and outlast a restore.

## Where to check

| Option | Verdict |
|---|---|
| In each operation | A new one would forget it |
| In `Snapshots::resolve` | It has no caller, workers use it too, and `log`, `tags` and `usage` pass it by |
| Where the role is checked | Chosen. A `Claim` takes the request's `dataset`, `friends`, `of` and `holds`. An operation that lists things must opt out by `hides_itself`, so forgetting refuses too much |

The claim is checked before the call, before its answer or error, at each batch, and before a commit. The second check is needed: a gateway may know of the restriction but not yet of a new friend, and then sync within the call.

What is made from a dataset is hidden by its whole history, and not by its latest snapshot, since a name's old snapshots and log outlast a deletion. Published versions are judged singly as well, or one blind version would spoil the citation of the others.

## Addresses

An address does not name its dataset, and datasets share volumes.

| Option | Verdict |
|---|---|
| Key the seal by the dataset | Addresses that were handed out before must keep working, and the seal has no secret |
| Read each pack's label | Two more reads for each pack, for everyone who is barred from anything |
| Read it only in the volumes that `use/` gives for a hidden write, or a load under way | Chosen. Owners are cached. A reader of everything pays nothing |

The index and recoded stripes have no such label, so a barred user can't address them. An unfinished recoding lists its stripes in its own volume's record, among hundreds of thousands. Those are walked only for an address whose volume no write uses: a stripe's, a made-up one, or one from before format 3. The walk has not been timed. Refusing all such addresses would have cost barred users the oldest packs of open datasets. Packs from before format 3 have no label either, so their dataset can't be restricted.

## Restores

A restriction could be a change of the dataset, with a note. But it may come before the dataset, and must hold before a recovery replays anything. So it travels as removals of users do, in the memos, and `user set` with it.
A removal is for good, but a grant can be undone, so grants need an order. A count alone would let a late disk's third grant lift a second one that was made after the restore. So the epoch comes first, and no grant is made during a recovery.

Changed rights lie beside the user's record, and not in it. Rewriting that would have ended its suspension after a restore, and changed the account that restrictions name.

## Cost

A user's count of 1,000 pairs among 10,000 events, on three clusters of five nodes in turns, 5,000 times each. The machine was busy.

| | Median, ms | Nodes' CPU, ms |
|---|---|---|
| Before | 2.92 | 1.73 |
| After | 2.94 | 1.74 |
| After, barred from another dataset | 2.93 | 1.79 |

A first trial showed 10% more CPU, but it also counted the calls that switched the restriction on and off. A barred user's fetch has not been timed. Each batch of it walks the list of datasets twice.
