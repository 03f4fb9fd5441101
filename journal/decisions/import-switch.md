# An import is all or nothing

## The problem

[The first import](second-site.md) acted out the history with users' verbs, and parsed its progress from commit messages. Twenty bugs were found in it, five of them wrong answers.
The server judged mixtures that had never existed, and a failure left one in `latest`.

## How to switch

A commit has at most 4,096 keys and 4 MiB. An entry of a change takes about 37 bytes, so one snapshot of 25,000 runs takes 0.9 MB. Only the last option was built.

| Option | Why not |
|---|---|
| One commit with every new snapshot | Five tagged reprocessings of 25,000 runs do not fit |
| Write changes beyond the head, and then move it | Notes, recovery and timelines read changes without asking the head |
| Go to each tag's snapshot and back, in one commit each | The id of `latest` changes, and a first import shows an empty dataset |
| Staged versions in records of their own | Notes, recovery, quotas, freeing and rights would each have to learn of them |
| **Ordinary changes, marked unseen** | Chosen. Only the meaning of "latest table" changes, and a run's history leaves them out |

A local write during an unfinished import has further entries that undo it. Refusing that write would have let a killed import block the dataset.

## Other choices

- **A live run is copied as closed versions.** Each takes the earlier one's records, and brings the rest. That deleted the import's writer, and its appends. The index is stored again each time.
- **A friend's copy names the origin's version.** Tying it to a local version of the same numbering was wrong on paper: a trimmed run agrees with one that grew again, and the friend's whole values do not.
- **The sequence is a count, and not the catalog's revision,** which would have changed the manifest at every export.
- **Tags are keys,** so a switch takes 1,000 of them, and further changes the rest. That is the one gap in "all or nothing".
- **0.9.0's marks are read by the server, and refused in new messages.** Storing the copy anew would have moved every record again.

## What failed

A local load during an unfinished import never ended: its offer was passed over, and it made another. Such a load now publishes alone.

## Figures

Runs of 10 events, two tags, five nodes and the client on 3 cores of a machine with a load of 240 to 420. One run of each.

| Runs | First import | One more run | Nothing new |
|---|---|---|---|
| 2,500 | 18 s | 0.8 s | 0.6 s |
| 25,000 | 205 s | 13 s | 7 s |

Up to 200 small runs share an upload, in place of 16, and so do friends' and later versions.
