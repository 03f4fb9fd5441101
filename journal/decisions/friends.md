# An analyst's own columns

## The problem

A score could be cut on only after a reprocessing, at 148 bytes an entry for ever, and 700 scores over 1,000 runs were refused. The aims: at most 8 bytes an entry a copy for a dense float,
a sparse one that grows only with its rows, a search at no more than twice a stored column's cost, and the five promises.

## How it is stored

Only the design that was chosen was built. The others' figures are worked out from the format.

| Option | Why not |
|---|---|
| Ordinary segments, with the events' times | Ticks, the two bytes of time and the times in units take 8 bytes before any value |
| Rows aligned with those of `of` | A reprocessing that corrects times reorders them, so a second way, by number, is needed anyway. And the friend would keep `of` alive |
| One merged version of the run for each call | 100 jobs on one run store 50 times the data until it expires, and a second column rewrites the first |
| Versions that share segments | Compaction, expiry and recovery all take a segment to have one owner |
| **Each call is a version with only its own rows, in order of number, and lists the earlier ones** | Chosen |

With `time` set to 0, event order is the order of numbers. So a load's intake sorts, merges and finds duplicates unchanged, and staging, notes, tags, quotas and recovery needed no change.
Only the encoder differs: it writes no sketch. Measured: 4.54 bytes a row for a dense `float32`, 12.64 for three, and 13 for 2,800 scattered rows.

The price is a limit of 4,096 calls for each run, since nothing merges them. Jobs publish optimistically: one that is overtaken compares itself with the run again, and rewrites only its record.

## How it is searched

A wrapper around the row source looks the rows' event numbers up. That alone would leave every cut on a friend a maybe, so each node also makes a book and codes for the column, and caches them
by the segment and the additions that bear on it. A skim takes its codes from those. Stored codes were rejected: they would serve only while the friend's rows and segments line up with `of`'s.

`position` renames columns, so that the engine and live time see the new ones as x, y and z and need no other change. The sketch gets a footer in which the stored three have no names.
The skims of close pairs, rosters and cached presences all arrived while this was being built, and each could have served one friend's values to another. A roster's digest now includes the friends.

`./dev bench friends`, 8 million events, CPU ms of all nodes, friend and stored. The machine's load was 90 to 150, so a figure moves by half.

| Search | Friend by name | By snapshot | By snapshot, again | The first search |
|---|---|---|---|---|
| Pairs, dense | 16.3 and 7.8 | 7.9 and 7.4 | 12.2 and 7.5 | 530 to 660 |
| Pairs, sparse | 7.9 and 3.8 | 5.4 and 7.4 | 5.1 and 5.6 | 120 to 140 |
| Singles, dense | 86 and 83 | 77 and 78 | 82 and 80 | Coded already |
| Singles, sparse | 9.1 and 7.5 | 5.1 and 5.3 | 5.2 and 9.7 | Coded already |
| Pairs, position | 16.9 and 7.3 | 10.9 and 9.0 | 11.9 and 7.2 | 1,280 to 1,430 |

By name it misses the factor of 2, through the fixed cost of asking for the latest snapshot. **The first search misses it by far:** a stored column's takes 10 ms.
At this size fixed costs hide much, above all that `position` loses the skims of close pairs.

A column now [stays a maybe](reading-ahead.md#a-friends-first-search) until searches have spent on exact values half of what its codes would cost.

## Renumbering

The first idea was to compare raw digests, but a dataset without records has none, and an inherited digest only repeats what the reprocessing claimed. So a version now records whose numbers it keeps.
A run without records is compared with its saved version just for that, which makes such a reprocessing read the old index. `trust_numbers` counts as a doubt, since it skips the checks.

## Nulls

Nulls could have been NaN in a float64, but bit tests and `by` need integers. The language had nulls for nears already, so a friend's integers use those.
A null in an upload first meant "leave it" even with `replace`. But pandas sends NaN as null, so a retrained classifier's failures would have kept their old scores.
