# The coincidence index: stored skims of pairs

**Problem.** A search read a code of every row: 1.9 ns an entry on `juno`, 13 bytes of memory an entry, and often more than a plain loop. Only 0.01 to 0.5% of the rows can be in a standard answer.

## Rows or pairs

A probe had shown pairs in cells, each with both members' codes, to be 4 to 13 times cheaper. It left two cliffs: crowds, whose pairs grow as the square, and cells that were left out.

| Design | For | Against |
|---|---|---|
| Pairs in cells, as the probe | A search reads only its own cells. Exact `dt` and distance | A new source of candidates, a sort, a second path for crowds, and a fourth copy of the vetoes for the parents. Isolation still needs the whole sketch |
| **The rows of those pairs, as a sketch in time order** | Pairing, dead times, vetoes, order and cursors are the code that there is. A crowd costs its rows. Lists are the same stored thing | A row is stored once for each skim that has it. A search reads a box that is several times its own |

The second was built. The first was not built in the engine, so the probe's figures are all that there is to hold against it. 0.3.0 had such skims, with fixed limits, and lost them all to one burst.
Here the limits come from each segment's own pairs, and a burst is left out by its rows.

## What a writer decides

- **Rarity** replaces "energy". Any column with a long tail is a size, and a row has the highest rarity of its sizes. The tables are stored, so a cut's least rarity follows from its codes, and a wrong guess costs only time.
  A flag that comes with the largest events counts as the rarest. By code alone that failed on paper: a muon with a second flag may have a NaN energy, and one such code in the cut would give rarity 0. So it goes by bit too.
- **Boxes.** Pairs within four mean gaps fall into 8 x 8 x 10 x 7 cells, by both rarities, distance and time. A sample counts them, and a greedy choice takes up to 16 boxes in 4 bytes a row.
- **Surroundings.** A skim also has the events around its pairs. Without them each isolation veto would read the whole sketch.
- **Followers.** The class of neutrons has a threshold too low for any list, and 60% of standard searches have it. One skim holds what follows the rarest rows.

## Steps

Nanoseconds a row for a standard search: the mean of eight drawn searches on 20 million rows, by `experiments/index`, on one core with its caches emptied. Every count was the loop's.
**The machine was at a load of 70 to 130, and repeats differ by up to 40%.** The detectors are of seed 51. The choice of boxes was tuned on these, so they flatter it.

| Step | juno | harsh | 526604 | 548936 | 258033 | 971356 | 767003 | 729744 | 574740 | 659473 |
|---|---|---|---|---|---|---|---|---|---|---|
| The better loop | 0.64 | 3.95 | 0.71 | 0.82 | 5.84 | 2.98 | 3.16 | 2.51 | 3.37 | 1.98 |
| 1. Skims, before cuts of any form had bounds | 1.42 | 5.3 | over 40 | 10.4 | 153 | over 40 | 13.1 | 129 | 73 | 39 |
| 2. With those bounds | 0.094 | 5.8 | 0.14 | 0.53 | 6.0 | 1.86 | 3.2 | 1.8 | 2.0 | 0.23 |
| 3. Wider reaches; flags share codes by their rarest; few rows read no sketch | 0.12 | 4.5 | 0.12 | 0.44 | 2.8 | 0.36 | 1.26 | 0.85 | 2.6 | 0.32 |
| 4. Only rare events around pairs; wide boxes first | 0.12 | 4.9 | 0.22 | 0.52 | 4.0 | 0.28 | 1.10 | 0.34 | 2.1 | 0.25 |
| 5. Formulas take their turn by yield, and a crowd's members are judged first | 0.080 | 2.2 | 0.21 | 0.42 | 3.0 | 0.31 | 0.81 | 0.32 | 0.96 | 0.20 |
| 6. The room is filled by true sizes | 0.12 | 2.8 | 0.17 | 0.28 | 2.7 | 0.19 | 0.77 | 0.28 | 0.61 | 0.30 |

- **Step 1 was the wrong guess that mattered.** The index alone gained nothing on most searches, since a cut such as `energy**0.99 * scale` implied no limit on `energy`, and so no rarity.
- **Step 3.** A column with 25 flags has over 255 words. The rarest shared one code, which was a maybe for every flag, so a veto of seconds always met one and went to the exact engine.
  Sharing by the rarest flag is the whole gain on 971356. The other parts of the step were not timed apart.
- **Step 4.** The first choice spent its 16 places on tiny boxes and left half its bytes unused. In a detector of 1.6 m a usual distance is 50 to 76 steps of the grid, and no skim had that.
  Leaving out the common events around a pair makes such a box 2.2 times smaller. On 729744 the searches that fell on the sketch went from seven of eight to three. The detectors in modules lost by the wider boxes.
- **Fetching scattered windows ahead, strips of two words, and remembered verdicts on flags** gained 8% together, on segments without bursts, in two alternating runs of four detectors. That is within the noise of one.

Without its burst, `harsh` costs 0.07 to 0.2 ns. One shower of 10 s in 20,000 s is all the rest.

## The engine's benchmark flattered it again

Through a cluster, on fresh detectors and with each search asked once, the median gain was [1.1](../measurements/index-timed.md), where the steps above suggest 4 to 5. Two of those detectors, at 40 million rows:

| Nanoseconds a row | 576487 | 96363 |
|---|---|---|
| The better loop | 3.5 | 0.32 |
| The engine, second time | 2.0 | 0.11 |
| The engine, first time | 4.4 | 1.16 |
| Five nodes, on a busy machine | 5.6 | 0.87; the median search 0.47 |

So the first reading of a layer costs more than many searches of it. Only skims of under a 24th of the rows are read ahead, which leaves out the followers and the widest boxes.
The sketch is no longer read ahead, though a burst or a search that no skim serves needs it. And a search has a fixed cost of some milliseconds in the cluster. None of these has been mended.

## Tests

`Skims.ChangeNoAnswer` caught seven of eight planted bugs. It missed one that lets a nested class remember what it saw beside a candidate, which needs a candidate that is no pair and is also a third event.

## What it costs

Encoding takes 180 to 310 ns a row, where it took about 105. That looked small beside 1,450 ns for a load in all, but the nodes' own share rose 1.3 to 1.7 times, where a quarter was allowed. Skims take 5 to 8 bytes a row.

## What is left

| Gap | Evidence | Idea |
|---|---|---|
| Small, dirty detectors fall on the sketch | 258033 and 767003 need boxes of 7 to 16% of the rows | One skim for the union of many boxes. The format allows several entries for one piece |
| Maybes | Half of the results lie within a code of some limit, and each reads a unit for 3 to 5 us | Exact values beside the index, or units in the cache. Neither was built. Reads are a fifth of the dearest profile |
| Memory | 1.3 bytes an entry on `juno`, and 5 to 15 elsewhere after eight searches | A burst needs its segment's whole sketch: store it as a skim. A list is read with all its columns, where a veto needs two |
| Formulas | Interval arithmetic takes 150 to 300 ns for each candidate, and is 15 to 75% of most profiles with many results | Estimate a batch at a time, in vectors |
| Bursts | A shower costs 8 to 55 ns a row, unless dead time covers it | Summaries that let a veto drop a stretch |
| Spares | They read skims ahead only while three quarters of the cache is free, and a node's own take about 4 bytes an entry | Read ahead the kinds that searches have lately used |
| A segment's fixed cost | 150 to 300 us, of which a quarter makes tables | Books shared between segments |
