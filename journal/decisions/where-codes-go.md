# Where a column's codes go

**Problem.** Single events with vetoes ran at 0.54 times a plain loop. The plan was a path of their own, counted from masks. A profile showed that to be a wrong guess: over half of the time read the exact values of maybes.
One search had 3 results and 2,599 reads.

Edges were even in the log-odds of the rank. So one code spanned the gap from 3 MeV to the first muons, and any limit in it left all its rows in doubt. And 22 to 124 of the 254 edges were lost, since they came out equal.

## Options

Rows in the codes that hold a cut's limits, of 1.5 million, plus 30. Geometric means over the drawn searches of ten detectors of seed 220816015, from a model of the coder.

| Edges | Single events | Bi-Po's delayed event | Standard prompt | `r` | The largest thousandth |
|---|---|---|---|---|---|
| By rank | 844 | 20,916 | 12,168 | 18,750 | 501 |
| And the lost ones split the widest codes | 105 | 17,825 | 10,266 | 18,019 | 501 |
| 222 by rank, more of them in the middle, and the rest by width | 108 | 14,762 | 8,503 | 12,300 | 723 |
| Half by rank, half by width times rows | 416 | 8,471 | 4,967 | 9,530 | 629 |
| **Half by rank, half by width times the root of the rows** | 103 | 8,826 | 5,287 | 12,430 | 654 |
| The same with the cube root | 86 | 10,730 | 6,306 | 15,052 | 654 |

Half stay by rank, since rarities go by the share of rows above a code, and cuts on muons lie in the far tail.
The first version cut each code into even parts. In a gap nearly all rows lie at one end, so that did badly on some detectors. Halving one code at a time, and counting again, is shorter too.

## What it gained by itself

Exact reads of a search in 30 million entries, as the mean of four, by `experiments/index`. Each cell has: by rank; the lost edges by width; even parts; **halving**. The rule was chosen on these detectors, so they flatter it.

| Detector | Single events | Bi-Po |
|---|---|---|
| 687414 | 8,860; 5,084; 4,757; **4,468** | 41,515; 37,987; 18,793; **18,648** |
| 32458 | 1,974; 768; 2,059; **255** | 46,370; 45,156; 34,019; **33,030** |
| 816275 | 9,950; 1,354; 3,400; **2,911** | 18,418; 18,060; 12,680; **11,538** |
| 661289 | 1,098; 353; 244; **171** | 186; 169; 123; **78** |
| 146273 | 1,763; 360; 719; **492** | 104; 96; 80; **89** |
| 576487 | 14,061; 12,659; 9,911; **9,787** | 3,255; 3,255; 2,344; **2,250** |
| 96363 | 2,859; 650; 483; **286** | 1,936; 853; 702; **458** |
| 519559 | 5,471; 678; 2,306; **1,505** | 894; 426; 456; **539** |

The engine's median gain on the loop for single events went from 1.4 to 3.7, and its worst from 0.7 to 1.4. Standard searches read 15 to 75% less, and low thresholds 3 to 29%.
Width alone is better for single events on the three detectors that have only `hits`. The format is the same, and a segment's size moved by under 2%.

## Left

- Low thresholds have their maybes at the window's end, where a tick is a microsecond or two, and at the sphere, which is a few steps of the grid.
- A segment keeps the codes that it was written with.
