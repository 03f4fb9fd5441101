# The exact values of maybes and results

**Problem.** Each maybe and each returned row reads a unit of 64 rows. In real nodes, all that follows the coarse pass was 7 to 28% of a count on two dirty detectors, and reads were 29% of a search for rows.
The guess was that the exact engine's cuts and vetoes mattered too. They were 1 to 3% each, so judging only the open terms was not built.

## The roofline

One core, random places in a cached file of 1 GiB, on a quiet machine:

| | ns |
|---|---|
| `pread` of 8 bytes | 730 |
| `pread` of a unit of 1,500 bytes, with its checksum | 950 |
| Its checksum in a mapping; with prefetching | 390; 290 |
| One line of memory | 38 |

So the call costs more than the bytes, and reading only one column or one member would gain little. What helps is fewer calls.

## Which rows could a writer store?

A byte an entry holds about 3% of the rows. Each row got the surprise of its least likely pair, by rarities, distance and time. These are the shares of the events in six drawn searches' results, on 4 million entries:

| Detector | Standard: of all rows | Stored | In an earlier result | Bi-Po: of all rows | Stored | In an earlier result |
|---|---|---|---|---|---|---|
| 687414 | 0.57% | 48% | 62% | 1.0% | 22% | 59% |
| 816275 | 0.012% | 34% | 44% | 5.9% | 25% | 75% |
| 32458 | 0.004% | 29% | 30% | 2.3% | 38% | 70% |
| 576487 | 0.05% | 93% | 49% | 0.19% | 94% | 68% |
| Six others | Under 0.01% | 99 to 100% | 39 to 67% | Under 0.1% | 100% | 52 to 79% |

Stored values cover the detectors that hardly need them. Where results are many, they look like the accidentals around them.

## The designs, in real nodes

CPU ms that a search spends getting exact values, as the mean of twelve drawn searches of each kind, each asked once, in this order after a restart. Five nodes held 20 million entries of seed 220816015, with room in their caches.
**These are single runs at a load of about 125, and differences under a fifth mean little.** All gave the same answers. [experiments/values](../../experiments/values/README.md) has the code.

| 576487, then 687414 | Standard count | Bi-Po count | Muon followers as rows | Bi-Po as rows |
|---|---|---|---|---|
| Thousand rows wanted | 3.7, 19 | 29, 38 | 13, 83 | 78, 260 |
| A read for each unit, or a whole block | 4.8, 11.1 | 10.0, 29.0 | 12.6, 38.3 | 59, 132 |
| Near units in one read, into one buffer, decoded row by row | 3.8, 7.4 | 7.7, 18.2 | 9.1, 24.5 | 40, 87 |
| **That, and rows kept in the cache,** up to 2 bytes an entry | 3.6, 8.5 | 8.5, 18.9 | 4.5, 26.8 | 19, 97 |
| That, and stored values instead | 5.4, 10.0 | 9.7, 21.7 | 8.3, 30.2 | 24, 102 |
| Both | 6.5, 10.9 | 9.3, 22.0 | 8.4, 33.5 | 22, 103 |
| Kept rows, and a mapping | 3.5, 6.0 | 7.1, 11.0 | 4.0, 22.3 | 17, 84 |

- **Reading together** gains 1.3 to 1.6 times. It bridges gaps of up to 5 kB, which cost what a call does, and checks only the wanted units. Its three parts were not timed apart.
- **Kept rows gain nothing in a node's first dozen counts,** and may cost a seventh. Maybes lie at a search's own limits, so they repeat far less than results do. That was the wrong guess. They pay later, and for rows and histograms:

  | 687414, 24 searches each | Counts 1-24 | 25-48 | 49-72 | 73-96 | Then histograms |
  |---|---|---|---|---|---|
  | A read for each unit: ms, MB | 12.8, 3.5 | 13.1, 3.8 | 12.9, 3.7 | 13.4, 3.6 | 90, 49 |
  | Together, and kept | 8.8, 3.8 | 8.7, 2.6 | 8.4, 1.6 | 6.6, 1.0 | 12.5, 5.0 |

  The whole histogram then costs 94 ms, about its count, where it cost 193. The rows take 0.7 bytes an entry after the counts, and 1.0 in the end.
  They were chosen because a real node answers far more than 96 searches, and its units need not be in the page cache. A cold disk was not timed.
- **The limit on kept rows** was first 2 bytes an entry. On 687414 the followers filled that, and Bi-Po's rows then read 185 MB a search. With 4, which was taken, they read 44.
- **Stored values** lost. Their own first read costs what they save in twelve searches, besides the disk and a dearer load. The prototype stored them plain, and did not read them ahead, which would have hidden that read.
- **A mapping** gains 1.0 to 1.7 times more, without prefetching. It was not taken: a bad sector or a file cut short becomes a signal that kills the node.

A record holds the columns in the order in which searches first asked for them, up to the last that its reader wanted. So a count keeps less than rows do, and a new column spoils nothing.
Rows and histograms now name their columns before the first read, since scattered units are no longer held for a second.

## What was missed

| Target | Now | What is left |
|---|---|---|
| Well under 1 us a maybe | 0.3 to 1.0 us for each of its rows in the first searches, and 0.26 after 72 | The call, and the memory misses of a lookup |
| A scattered pair as a row, 1 us | Roughly 1.6 to 2.2 us more than a count of its kind, of which exact values are 0.4 to 0.5 | Zstandard 8% of the search, page faults 9%, copies 6%, and two encrypted hops |
| A million pairs, 0.5 us each | 2.2 us, and 0.36 in the client, before these changes. They don't bear on it | As in [picks and rows](picks-and-rows.md): nothing is over an eighth |
| 1,000 events, 20 ms | 7 ms by `events=`, 18 by `or`, 28 with an interval for each | Each interval is a step of the exact engine, with two searches for a time |

Each such step also worked out the segment's picks anew, which was 19% of a profile. A page now does so once, but the median moved only from 51 to 47 ms.
Kept rows had eaten the gain: the search for a time asked for row after row, and each was kept. It now takes a unit's times at once. In two alternating runs that took the median from 60 and 68 ms to 28 and 29, and the worst from 89 to 37.
One event takes 1.0 to 2.1 ms in the median of twelve, and up to 7. Picks were timed on 8 million entries of `juno`.
