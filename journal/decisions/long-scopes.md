# Good-run lists, and fetching around many pairs

## How we knew

Every benchmark of the main job searched all runs, or one range of them. Analysts use a good-run list, and physics.md says so.
Timing thirty-five searches that nothing had been tuned to, on 100 million entries and on a history of 24,000 tiny runs,
showed two that were out of line by a factor of a hundred. Both were quadratic, and small tests had hidden it.

| Seven nodes on 8 shared cores, best of three | Before | After |
|---|---|---|
| Fetch 1 ms around 4,483 pairs | 2,091 ms; 15.4 CPU seconds | 79 ms; 0.3 |
| 24,000 runs, no list | 28 ms | 36 ms, on a busier machine |
| A plain list of 21,600 of them | 61 ms | 47 ms |
| Ranges in a tenth of those | 3,198 ms | 66 ms; the first search 181 |
| Three ISO ranges in each | 8,192 ms | 124 ms; the first 500 |

`./dev bench scopes` now times both. On a slower machine that ran nothing else, old (`49108b3`) and new (`eaf0177`) in turn, in milliseconds:

| | Old | New |
|---|---|---|
| Fetch around 4,500 pairs | 5,085; 5,619; 5,322 | 173; 175; 207 |
| 24,000 runs, a plain list, searched again | 104; 114; 128 | 55; 67; 66 |
| Ranges in a tenth | 9,677; 10,537; 9,020 | 106; 119; 123 |
| Ranges in all | 26,320; 22,850; 21,566 | 219; 220; 320 |
| The same, the first time | 25,134; 26,926; 21,841 | 945; 992; 1,220 |
| What it might have cost: the search with vetoes and no list | 4.8; 3.3; 4.7 | 3.8; 3.9; 4.2 |
| Skims off | 20; 17; 19 | 15; 18; 18 |
| `late-and-low` | 210; 208; 201 | 175; 199; 244 |

On 24 one-core machines with 3.8 billion entries in 960 runs, mostly not in memory, three turns each: no list 19 to 26 ms (once 74); ranges in
every run 120 to 187 ms the first time, and 22 to 29 after that; fetching the members of 2,700 pairs 33 to 56 ms, and 1 ms around them 182 to 208.

## On the nodes

A page of a search lasts 3 ms. Each began by turning *all* its segment's intervals into rows, which decodes a block of times
for each end. With 180 intervals that used up the page, which then did one interval and handed back the rest. The profile
showed only decoding, so the first guess was that the decoder was slow. A count of 3.4 ms for each window gave it away.

Now a page bisects for its first interval and finds the others as it goes. It keeps the last piece of each column of each band, so
windows in one block read it once. The fetch also asks for its four columns only.

An interval's end costs a read of the low band, which the main job otherwise never touches, and which is not in memory.

| Option | |
|---|---|
| Find the rows in the skim that serves the prompt | No disk at all. But `entries` in the report could no longer be exact, and the protocol says that it is. Not built. |
| Remember the row of each time in the segment cache | Chosen. A list's times are the same in every search. The first search with a new list still reads one piece for each end. |

## In the client

For each key of a JSON list it took the greatest of all run numbers anew, and it called Arrow's parser once for each ISO time.
Lists are now bisected and parsed in one call. A snapshot keeps its last list for as long as the file's text is the same, and
asks for the runs' extents without their columns.

## Runs with different columns

Each node gets only its own part of a long scope, but that was switched off where runs differ in their columns, since a narrower
scope may reach other schemas. Over ten years they will differ, and then a list of 2.6 MB would have gone to each of 300 nodes. The
gateway now names the runs whose schemas count, and the nodes use those. This was reasoned, not measured.

## Live time

Live time shares out its probes by the whole scope, so at first every node got all of it. A node needs only the runs in which its
slices own time, and one number: the recorded time of the whole scope. Each output now says which parts of the scope it uses. The number
travels as an option, which a node of 0.3.0 refuses; any other key it would have ignored, and placed other probes.

With ranges in each of 21,600 runs, old (`8a8ef91`) and new in turn, in milliseconds, the median and worst of seven:

| | Old | New |
|---|---|---|
| 7 nodes on 8 cores | 403 (431); 451 (461); 572 (644) | 368 (425); 607 (2,411); 315 (359) |
| 50 nodes on 32 cores | 2,241 (7,492); 564 (706); 757 (875) | 314 (326); 788 (915); 332 (346) |
| The same with no list | 165; 171; 198 | 141; 451; 226 |

The host starved the first old run and the second new one. Without those the gain is about two on 50 nodes, and under a third on seven.

A fifth of such a search is spent finding pieces in the cache. Abseil's flat table there seemed to save a tenth in a profile, but
in turn the search with vetoes took 37, 33 and 65 ms before and 31, 35 and 35 after. It was taken out.

## The other slow searches

They read every row of the low band, at 3 to 38 ns a row. Counts and histograms of single events need no order, so they no longer
merge the two bands. Over 100 million entries that took a count above 0.3 MeV from 285 to 119 ms of CPU, and a spectrum of
everything from 824 to 591.

The rest have flat profiles, and were left. In the densest pair searches, merging took 12 to 16% and locating windows 10 to 20%.
200,000 scattered picks need a few rows of nearly every block, and a piece must be read whole for its checksum. So does
`late-and-low`, [the first time](energy-bands.md#the-top-of-the-low-band).
Large histograms have [a page of their own](large-histograms.md).
