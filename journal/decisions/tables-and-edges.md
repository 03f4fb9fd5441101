# What a table says it is for

Four wrong answers had one cause: something that came with the values said what they were for, and was ignored. A file's `run` column beside its bins,
a Series' intervals, the unit that edges were meant in, and the parentheses that a sweep's value needs. Files and Series now become the same rows of
keys, bins and a value (`table_rows.py`), and files go through the load's reader.

## Which columns are keys

| Option | |
|---|---|
| Only those in `by` | `run,module,gain` with one module would serve all modules. |
| Every integer column | Refuses `run,scale,n_events`, which worked. |
| Integer columns that the events have too | Chosen. One empty search tells, and only a file with a spare integer column needs it. |

## A key that the table lacks

Runs are in the catalog, but modules and channels are only in the data.

| Option | |
|---|---|
| NaN | Drops a module's events without a word. |
| Fail in the look-up | Whether an event gets that far depends on bands, brackets and the order of tests, so the same search would fail or not by chance. |
| Scan for such events once for each segment | Chosen. |

The first such scan looked each event up unless the keys were consecutive, and one hole made a search of 32 million events take 152 ms in place of 10. The cut now
lists up to 64 holes as plain limits, which sketches settle: 14 ms. A table with more holes still pays the full price.

Ranges are cut at every end that any row has, and the values are spread over all combinations. A look-up then stays one index for each key.

## Edges without a unit

The manual says that bare edges are mm and ns, and saved results hold such edges, so refusing all of them would break right searches. Judging by the events needs data
that a plan does not have. A table is therefore refused by the size of its edges: lengths all under a metre, times under a millisecond, or `time` outside the snapshot.
A histogram sees its pairs, so it is refused only if it also misses 99% of them. The share alone would not do: `distance` to 1,500 mm misses most accidentals, rightly.
Centimetres can't be told from millimetres.

## Histograms

boost-histogram 1.6 divides integer storages as integers, with a crash at an empty bin, and between two storages does nothing at all. It can't subtract weighted ones.
Counts are now doubles. One weighted storage for all was rejected, since `sum()` would no longer be a number. A subclass does the mixed arithmetic.

## Nulls

A TTree's largest integer passed `mu_gap > 1 s`, which the search fails. NaN in a double acts as the search's null does. An array of no or one element would be exact for any integer, but
changes every macro. A null in a mask has no right default: `not mu_gap <= 1 s` keeps the row and `mu_gap > 1 s` drops it, and both masks are null there. So it is refused.
