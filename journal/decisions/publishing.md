# Publishing

## The problem

A quality list, a calibration or a group's muon veto had no home but mail, and an analyst who may only read could not keep the snapshot of a thesis from expiring.
A version had to be as safe as any write, through a restore too. Recovery is 3,200 lines, so a new kind of stored thing would have been the dearest part.

## Where the bytes go

| Option | Why not |
|---|---|
| In the catalog | A commit has 4 MiB, every node keeps the catalog in memory, and a result has hundreds of MB |
| The client alone: a load for the bytes, and tags for the holds | A reader may not tag `main`. Load and tags would not be atomic, and nothing would keep a number from coming back |
| A dataset for each version | Every memo lists every dataset |
| One run, whose versions are the published ones | Only old snapshots would hold old versions. Each unpublishing would write an expiry that spares all others: 20 kB at 10,000 versions, each time |
| A run for each version, with the version as its number | A pack's label has the run, so the number is needed before the upload. Those who publish at once would start again, and a small file could starve a large result. Reserving the number first would use it up on a refusal |
| **A run for each version, with a random number** | Chosen. The version is given in the commit, as the run's `version` |

All but the last were judged on paper. The content's pieces are the raw records of that run, so packs, repair, notes, quotas and freeing apply as they are, and a reader uses `fetch`.
Recovery got one new case: salvage keeps a change's `published`, or late versions would have become nameless runs.

Reading by a search of that run would have needed no server code. But an unpublishing expires the name's older snapshots, and would then have failed readers of other versions. So `published` gives the addresses.

**Holds** are in the version's change, and count while its run is in the table. A key for each hold would be quicker to find, but `delete --all` could not erase 10,000 in one commit.
An expiry therefore reads the change of every standing version. The commit writes the held datasets' heads, as a tag does, so it can't pass an expiry.
Like a tag, it first notes their live runs. That was missed at first, and found by reading what a tag does; no test shows the loss.

**A repeated try** is known by the request's id in the change, since a restore brings back changes and no receipts. Finding none reads all the name's changes.

## What is stored

Files are stored as they are, so they keep their comments, and the usual readers read a copy in a temporary folder. Storing a parsed form would read a long TOML quality four times sooner, but nobody could get their file back.

A search that names files is stored with their content. Carrying the files beside it was the other way, but a reader would then have had to tell good paths from bad ones. Now the rule is that there is none.
One function lists the places where a search can name a file. Reading a search file, resolving URLs and refusing all use it, so a new key can't reach one and miss another.

The reader checks, since the publisher's client may be anyone's. These would have got past a simpler check:

- `Good_Runs`: the check must come after keys are put in lower case.
- `quality = "{x}"` with a path among a sweep's values, and `tables = "{x}"`.
- HDF5's external links, and the code that uproot makes from a file's streamers. Neither format is read.
- Publishing a published file again. The first version judged its kind anew, so a "quality" with a search's keys was taken for a search, and a local file's content was published with it. The kind that was checked now stays.

A result lists the versions under `published` in its search, and not beside it, so that a repeat keeps them. The price: replace `quality` by a dict, and the list still names the old one. It means "made from".

## Figures

Single runs. The client, five nodes and five etcd members shared one core of a busy machine, so compare only within a row.

| Call | Small | Large | Beside it |
|---|---|---|---|
| `publish` of a file | 93 ms | A million intervals: 11 s as JSON, 41 s as TOML | A load of 100 events: 107 ms. Reading that file: 11 and 40 s |
| A search's use of it | 10 ms for a count | 1 s to download 70 MB, once; then 9 ms | From the disk: 3 ms |
| `publish` of a result | 112 ms | A million rows, 129 MB: 4.4 s | Saving it: 0.7 s |
| `read_result` | 23 ms | 2.3 s | From the disk: 0.6 s |

| With 10,000 versions of one name | Then | With 20 |
|---|---|---|
| `publish` | 171 ms | 112 ms |
| `read_result` | 24 ms | 23 ms |
| `published` of that name | 296 ms | 5 ms |
| `unpublish` | 79 ms | 43 ms |
| `expire` of the held dataset | 179 ms | Not timed |
| A count in that dataset | 2.8 ms | 3.3 ms |
| `delete --all` of the name | 8.4 s, with up to 5 s of waiting for the freeing | Not timed |

Publishing a long quality took 19 s at first, since it was parsed once to tell its kind and once to check it.
A count of a million pairs under a million `off` intervals, all in one segment, takes 11.5 s on the nodes, and 0.5 s under 100,000. That is the search's cost, from a file too, and it grows faster than the list.

## The log, and what there is

A change gets its author in the commit that makes it, so the log needs no store of its own, and comes back with the changes. A tag is no change, so it keeps the revision that it followed.
A tag that was made and removed since the backup is missing from the log after a restore.

`describe` takes its ranges from the bounds that each segment keeps for its skims. Ranges in the catalog would cost every node 16 bytes for each column of each run.

## Other libraries

A library may scan a stream twice, and a stream that was used up would then look empty, without an error. A snapshot never changes, so each scan asks again.

uproot drops all flow bins of a histogram if one axis has none, as categories do. The first TH2 by run lost its 30 overflows without a word. Those axes now get empty flow bins.
