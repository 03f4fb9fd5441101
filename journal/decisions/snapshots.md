# Snapshots without records

## The problem

Every append returns a snapshot, about 95 million in three years, and each must stay valid for good. Every search
turns a snapshot into a timeline, on every node that takes part.

## An id that describes itself

The run table is an append-only log of changes, and an id is a revision, a watermark, the live run's row count
and a digest. Appends do not touch the log, so they don't compete with loads for its head.

The digest must also refuse an id from history that a restored catalog has lost and then written again.

| Option | Verdict |
|---|---|
| A secret for each dataset | Stops forgery only. After a restore, another batch with the same count and `until` gets the same id. |
| A content digest for each batch, kept through compaction | Exact. By arithmetic, 12 bytes for each of 315 million batches is 3.8 GB of catalog. Not built. |
| A random number for each `open_run` | Misses a writer that carries on across the restore without opening again. Not built. |
| A secret for each change, and the newest gateway process that had appended | Chosen. A restore restarts every node, so what follows has other numbers. It costs one entry for each process that appends to a run. |

## Resolving

`dataset_test --gtest_filter='Scale*'` fills a catalog with 10,000 runs and 70,000 segments: 10.9 MB of keys and
values. The times are ranges over several runs, on 32 cores shared with other work (load 20 to 110).

| Resolving | Every record read for a new revision | Settled runs copied from the last timeline |
|---|---|---|
| first on this node | 92 to 207 ms | 120 to 450 ms |
| a new revision | 70 to 147 ms | 9 to 23 ms |
| only the live run has grown | 1.4 to 1.9 ms | 1.8 to 3.3 ms |
| the same id again | 11 to 18 us | 13 to 23 us |

The first version cached by revision alone, on the guess that revisions are rare. They are not while a month is
reprocessed: each swap would have cost every node 0.1 s on the search path. Now a run whose segments are final is
copied. The second column was mostly taken under a higher load.

That still copied the 6 MB segment list whenever the live run had grown, which under live ingest is nearly every search,
on every node, and kept 16 copies. Now runs and segments lie in immutable chunks of 128 that timelines share (`SharedList`).
A new revision shares the runs that come before its first change. Three runs of each, in turn:

| Resolving | Copied | Shared |
|---|---|---|
| a new revision | 5.5 to 6.2 ms | 0.47 to 0.56 ms |
| only the live run has grown | 730 to 1,160 us | 7 to 11 us |
| the same id again | 3.3 to 3.6 us | 0.9 to 1.0 us |

Not built: a shared closed part with a private live part, which shares nothing between revisions, so that sixteen tags
would still be sixteen copies; and reusing an old timeline's buffer, which keeps the list contiguous but needs one
whole buffer for each snapshot in use.

## An id that arrives before its commit

A gateway's `latest` can be ahead of the watch of every other node. Each of those then made a linearizable read, so one
search could set off hundreds, at the members that were busy sending the commit. A node now gives its own watch 50 ms
first. The price is 50 ms more for a mistyped id, and for the first search after a node's member has been paused.

## A race found by reading

A load begins by creating its staging record, guarded by the record's absence. That guard holds again once the
load is published and cleared away. A first try that timed out and landed that late would have made the published
runs look abandoned, and they would have been reclaimed. The creation is now also guarded by the request's
receipt. `Races.CommitsThatTimeOutOrLandLateTakeEffectOnce` delivers every commit a second time at the end.

## Many pinned snapshots

Analysts pin snapshots for weeks, and every node resolves each of them for each search. A node kept 16 revisions. A miss replayed the run table from its first
change and laid it out against the last one made, all under the locks that `latest` and appends need. A compaction of any closed run made all 16 miss.

Now revisions are kept up to 64 MB of what they don't share. A miss starts from the nearest one that is kept, and holds no lock that a hit needs.
`Scale.ManyPinnedSnapshotsResolveInTurn` has 42 pins among 10,000 runs. Old and new ran in turn, three times each, on a shared machine:

| Resolving, median | Before | Now |
|---|---|---|
| A pin for the first time | 5.5 to 6.0 ms | 1.3 to 1.8 ms |
| Each again, in turn | 5.2 to 6.1 ms | 9 to 12 us |

A larger count was rejected on paper: during a reprocessing each revision has megabytes of its own. A pin that is older than all that are kept
still replays from the first change, once.
