# A second site

## The problem

Nothing got a dataset out of a cluster. An export had to be plain Parquet, move each record once, and give the same answers under every tag elsewhere.
The plan was to do it all in the client, on the calls that existed.

## What those calls could not do

Each was found by reading the rules against a history, and none of these was built.

| Tried on paper | Why it is not exact |
|---|---|
| Name a version by run and number | Numbers start again after a deletion |
| Replay each tag by `load`, `reprocess` and `delete` | A deleted run can't be reverted. A tag on last year's snapshot would load a year again, and batch jobs could not work ahead of the oldest tag |
| `live=` for recorded time | It vouches for that time, so a short run that the first site refuses would get a live time |
| Let the second site compare versions | It lacks the versions between, and their saved times. Friends would be refused, or accepted, otherwise than at the first |
| `add_columns` for a friend | It merges, and refuses events of a live run that the second site has yet to get |
| Publish and unpublish to skip a number | A wrong version is visible meanwhile |

So the server got two actions, `changes` and `arrange`, and the uploads' key `copies`. No stored format changed.

## Choices

- **Records lie apart from events, and are matched by address.** An equal address is the only proof of an equal record: checksums are all the same for records that end in their own.
  One rule then covers a reprocessing, a trim, a growing run, a resumed export and a deleted file. It costs a column of addresses in each file.
- **No state beside the files and the log.** A file's name has its checksum, so racing jobs can't disagree. Each change by an import says in its message what it copies, which also tells it from the site's own.
- **The live run stays live at the second site,** since an upload can't mix inherited and new records. Its writer is the message that opened it, so a site that takes it over fences the import.
  A new tag on an earlier snapshot closes it, and it is then sent whole once more.
- **A snapshot is checked after it is made and before it is tagged,** so jobs need no lock.

## What failed

The drawn histories failed for 4 of 14 seeds. A friend's run that fitted no run at the second site was left out, and its columns went with it. It is now stored as a version that fits nothing.

## Figures

Seconds in the Python call, and the client's peak memory. Five nodes and the client shared 3 cores of a machine with a load of over 100, so only the ratios mean much. One run of each.

| Input | Load from Parquet | Export | Import |
|---|---|---|---|
| 1,000 events | 0.5 | 0.5 | 0.7 |
| 200 runs of 500 events | 2.4 | 3.7 | 2.9 |
| 1 million events, no records | 1.2; 219 MB | 1.4; 258 MB | 1.7; 269 MB |
| 10 million | 5.1; 343 MB | 6.8; 390 MB | 5.9; 340 MB |
| 80 MB of records | 3.1; 210 MB | 3.3; 330 MB | 3.2; 294 MB |
| 800 MB | 10.7; 254 MB | 12.0; 600 MB | 7.7; 433 MB |

A call with nothing new takes 0.3 to 0.8 s. With files of 32 MB in place of 16, an export took 762 MB for 400 MB of records and 747 MB for 800, so it levels off.

With an upload for each run, the import of 200 runs took 17.2 s, the worst gap. Sixteen small runs now share one. Friends and later versions still take an upload each.
