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

## Measured

Each ran once, on four cores of a machine whose load average was 130 to 350. So the times are upper bounds.

| What | Result |
|---|---|
| 20,000 datasets and 26,000 runs that had been live, without a backup. Three nodes in one process, with the catalog and the disks in memory ([the patch](../../experiments/catalog/many_datasets.patch)) | The review after 74 s, and writes after 94 s. The progress stood for 2.9 s at most. The largest commit had 303 keys, and none over 67 kB. The last memo had 9.5 kB. The 26,000 compactions had ended 8 s later |
| The memory of that process, which holds all disks and every commit ever made | 5.2 GB before the restore, and 6.9 GB after it |
| 300 datasets, on five real nodes ([the script](../../experiments/catalog/many_datasets.py)) | The review after 27 s, and writes after 33 s. 86 MiB a node. The records were fetched and compared |
| 4,101 datasets with a live run in all but one, on five real nodes of 0.9.0, stuck after `agree` | Restarted as 0.10.0, at level 8, the recovery ended by itself in 139 s |
| 121 datasets, with 0.9.0 killed among its new notes | All came back under 0.10.0: after a plain start, after a new restore, and after 0.9.0 had restored again and shown only 17 |

The full size was not run on real nodes, which took 12 writes a second there.

These runs showed two more costs, which were then mended but not timed again. A memo looked up each dataset's `noted/`, so a thousand loads took 8 s at first and 30 s at the end: it now walks both kinds of record together.
And each try of a recovery wrote every live run again, also while it only awaited the agreement: it now skips a run that is in place.
