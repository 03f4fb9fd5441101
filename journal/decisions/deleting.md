# Deleting

## The problem

Nothing could be removed, and any writer could rewrite production. This is the first code that frees acknowledged data, so each choice went to the rule that is right by construction. The options were weighed on paper, and only the chosen ones were built.

## A removal is a change of the dataset

| Option | Against |
|---|---|
| Records of their own, noted as tags are | A second way to note, order and recover. A tag's note says nothing of what came before it, and a memo could not show that one is missing |
| **A `Change`, as a load is** | Each would give `latest` a new id, and a second `expire` would then take the id that the user holds |

So an id names the last change *of the table* (`RunTable::shown_revision`), and outlasts untags, expiries and freeings.
A tag is no change, so it writes the dataset's head, unchanged. An expiry and a tag then can't both commit unseen by the other.

The expired revisions are one bound and a list of those spared. Which versions are kept follows from the changes alone, with no count of references to get wrong.

## Which packs go

| Option | Against |
|---|---|
| Count references to packs | Every write, recovery and old format would have to keep the counts right |
| Go by `use/` | Format 2 has none, and a recovery fills it in only for the segments that it reads |
| Read each pack's label for its runs | Old packs have none, so it needs the next option as well |
| **Mark from the kept versions of all runs that shared a write with an expired one** | To free one run of a load of 1,000, it reads the index of the other 999 |
| Mark from all kept versions | An analyst's deletion would read the whole history |

The runs' own versions are read first. After a reprocessing they name every pack, and the search ends there.
A dataset of late writes shares packs with its origin, and may lack the versions that show which runs were written together. While there is one, all its family's versions are read.

Marking is safe beside writes because a version takes records only from versions that are still kept when it is published. That needed a new check: a reprocessing may inherit from any earlier version, not only the one that it replaces.

## The list goes on the disks first

A backup may count on objects that are gone. The segments that named the packs are gone too, so a restored catalog could not work the list out again.
So the list is itself a change. It is noted, and only then released. A recovery reads ahead for such changes, saves only a stub for their versions, and releases the lists again.

A freed version keeps its record, without rows or segments. Keeping the segments' records would have spared the recovery its special case, but compaction, conversion and the search for lost segments would each have needed one.

A removal that only a late disk shows never comes back, since it knows of no tag made after the restore. It is reported as a doubt.

## What the drawn test found

`drawn_removals_test.cc` demands that exactly the needed packs stay. Seed 8 kept one more: a tag from early in a live run keeps the whole version, and the model had counted only the tagged rows.
Versions are freed whole, since a merged segment holds rows from both sides of the tag. The model now says so.

`MoreChangeNoAnswerBesideDeletions` adds removals to the drawn restores that lack more than two machines. Of seeds 1 to 20, seed 6 failed in 3 of 7 runs, and in 1 of 12 with the collector switched off.
Freeing was not the cause: see [late batches behind a released segment](one-history.md#late-batches-behind-a-released-segment).

`python -m tests.faults restore --seed 1 --owners` had no violation in eight restores, with 701 changes, 340 expiries and 3,046 reads of her snapshots.

## Beside loads

Every removal must win the dataset's head. At first an expiry also worked out its report in that transaction. With 3,000 runs and eight loaders, on a busy machine, the call then took 13.5 s, and without it 2.7 s. Each was run once, and includes the freeing of 1,499 versions.

## Ages

A change has its node's clock. Times count as their running maximum, so a clock that is behind makes a snapshot no older than the one before it. `--older-than 0` asks no clock.

## Quotas

A version records the bytes of the records that it names. Charging only a version's own would have let a reprocessing and an expiry hide them.
The check is in the publishing transaction, with one key for each user, so loads at once can't share the same room. Such loads don't join the queue of offers.
While it uploads, a load is held only to the whole quota: it may turn out to be a repeat, which takes none.

## The reserve

A sum of all nodes' free space would need a record that changes all the time, or a call to every node for each load. Each node says only whether it is down to its reserve. With even filling, half of them are when the sum is.
