# Histograms with a million bins

## How we knew

A map of x and y in 1,000 by 1,000 bins took 2 s for the 6 million events above 0.7 MeV. For all 100 million it took 40 to 110 s,
which nobody had tried. A page of 3 ms hardly fills any bin twice, so each event made a node in the page's tree, and was then
looked up in the call's. A call ends after 500 ms, so its tree also crossed the network again and again.

## Options

| | |
|---|---|
| One array for each tally | A gateway decodes a tally for each reply: 8 MB for each of a thousand nodes, however few bins are filled. Not built. |
| A flat hash table of keys | By estimate 34 MB for a million bins, and two cache misses for each event. Not built. |
| Arrays of 128 neighbouring keys in a hash table; a page only lists its increments | Chosen. |
| Abseil's table for those arrays | It does not compile with GCC's undefined-behaviour sanitizer. The standard one is used. |
| Prefetching 64 counts before adding to any | Kept: adding went from about 32 to 13 ns an event, in one profile each. |
| Finding a value's bin without a branch on its range | That function's share fell from 44% to 32%, but no timing showed it (211 ms; 209 to 251). Taken out. |

A tally no longer tells a key that was counted as 0 from one that was not counted. `explain` relied on that, and now counts its choices.

## Figures

`./dev bench histograms` times these. 100 million entries on seven nodes and 8 cores, old (`8a8ef91`) and new in turn, in milliseconds,
the median of each run. The old figures of the last row are from an earlier series on the same kind of machine.

| | Old | New |
|---|---|---|
| The search with vetoes, counted | 2.8; 3.9; 3.1 | 3.6; 3.2; 3.2 |
| Its `dt` in 100 bins | 3.1; 4.0; 3.5 | 4.4; 3.3; 3.9 |
| All energies in 100 bins | 133; 281; 135 | 146; 162; 154 |
| All events in 10,000 bins | 475; 1,016; 463 | 246; 282; 295 |
| 6 million events in a million bins | 2,403; 3,031; 1,394 | 878; 1,493; 1,001 |
| All events in a million bins | 46,216; 40,757; 109,705 | 6,998; 17,746; 9,731 |

A million bins take 0.13 s even when nearly all are empty, since the report is JSON.

## On the wire

About two thirds of the rest was Protobuf's map, in which a tally travelled. It is now packed numbers. In the same series the last two
rows took 257, 399 and 319 ms, and 1,437, 1,427 and 1,069. The spans got a new field number too, since a gateway of 0.3.0 would
otherwise take a reply without its old tally for a count of 0.
