# Nothing in a recovery outgrows a limit

## The problem

A recovery of 4,100 datasets never ended, since one transaction had a key for each. A commit takes 4,096 keys and 4 MiB. So every transaction, note, memo and review of a recovery was read for its size.

| What | Grew with | Now |
|---|---|---|
| The commit that begins an epoch, and that for a hidden history | Datasets | 512 keys at a time |
| The review, and what was agreed, in the record `lineage` | Datasets, by 130 bytes | Pages of 64 KiB, and one line that names their digest |
| A doubt about freed runs | Runs | It names 100 |
| The memo, which every write sends to seven machines | Datasets and tags | The latest 256 of each, the live runs, and a count of the other changes |
| New notes, at the end and after a write-off | Datasets, each with a sync and a commit in turn | Eight at once, and 32 in a commit |
| The replay, and the search for late writes | Datasets times runs, and datasets squared | Each is indexed by dataset first |
| The restart's note | Datasets, tags and live runs | Unchanged. It is an object of up to hundreds of megabytes, and is read in pieces |
| Keys, members, disks' labels | Nodes | Unchanged. 1,000 nodes need 2,000 keys |

The transactions of repair, membership, write-offs, removals and restrictions were read too. Each is chunked, or has a documented limit.

## The review

| Option | Against |
|---|---|
| List only some datasets | The guarantee is the snapshot that the review names, for each |
| A record for each line | An agreement would take many commits, and a gateway of 0.9.0 could show no review at all |
| **Pages, only when it is long** | A client of 0.9.0 can't show a long one |

An agreement is still to lines: the recovery unfolds what was agreed, and looks for each of its own.

## The memo

It has two uses. It confirms the last batches, so it must have every live run. And it shows that notes are missing when more than two disks are old.
Old disks mostly hide recent changes, and those it names. But a very old image can hide a dormant dataset, which the full memo would have shown. So it also counts the noted changes of all the rest.
A tag that is older than the latest 256 has only its note, on three disks, like any other write.
