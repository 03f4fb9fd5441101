# Giving the peers their best, and checking every answer

## The problem

A gain over DuckDB and Polars means nothing if they were asked badly, and every search in examples/ needs a peer
formulation: classes, vetoes around either member, `near`. Nine searches by hand for two engines would be eighteen
queries to keep in step with the files.

## What was tried

One translator turns a search into steps of SQL that both engines accept, each window an equi-join on time buckets.
To see what generality costs, it was timed against a standard search written by hand for each engine. Figures are
million entries per CPU-second at 40 million entries, best of three, on a shared machine (load average 11 to 37), so
compare within a row.

| | Polars | Polars by hand | DuckDB | DuckDB by hand |
|---|---|---|---|---|
| First version: NaN as NULL, a cross join to double the buckets, distance in float64 | 65 | 74 | 29 | 33 |
| NaN kept, `UNION ALL`, a float32 distance test before the exact one, fewer columns carried | 71 | 89 | 28 | 36 |

The guess that nulls and float64 were the gap was wrong: the second version gained about as much as the noise. Four
more changes, one at a time (a power for the squares, `BETWEEN`, no row number, no redundant `OR`), were each lost
in the noise too. The hand-written queries were not exact, since they ignored ties and rounded the distance.

So Polars, the faster peer, also runs an exact hand-written count, and Corrow is judged against whichever of the
three is fastest in each turn. For searches with vetoes only the translator exists, and the true best of a peer may be
a quarter faster than shown.

No one formulation won everywhere. A first pass that keeps the rows above the lowest cut gains Polars 40% on the
standard search and loses on the loose one, and its in-memory engine is three times slower than the streaming one off
time. So each engine tries four on the warm-up search and keeps the fastest.

Traps: both engines rank NaN above every number, so `energy > 2` passes a failed fit unless guarded; and comparing a
float32 column with 0.7 either widens the whole column or gives other answers than Corrow's, unless the limit is
first rounded the right way.

A busy machine flatters Corrow. With a load average over 100, Polars fell to 130 million entries a second on eight
cores, against about 400 earlier in the day. Every benchmark prints the load average for that reason.

## Checking answers under load

Running a peer on the whole history for each of 3,000 searches would take an hour here, and is impossible at full
size. Comparing Corrow with itself, skims off, would miss any bug that both paths share. Instead each answer is
compared with Polars on one regenerated stretch, and each reactor search with the truth over its whole scope. This
can miss a wrong chance coincidence outside the stretch; the property tests look for those.

That is also why every search in the traffic returns rows. A count over the whole history can't be checked on a
stretch, so the broad searches were given cuts that keep their answers near a million rows in three years.
