# Quantities, tables, multiplicities and sums

Analysts pasted a per-run energy scale into every cut, which was refused at 300 runs, and each new calibration meant a
reprocessing. The target was a calibrated search at no more than 1.5 times the plain one. Shortlists make the plain search take
about 4 ms on 4e7 events, so a calibrated one that read the bands could not come near.

All figures are from `./dev bench calibrations --entries 4e7 --seed 1` and `./dev bench multiplicity --seed 1`: seven nodes on
eight cores of a machine that others kept at a load of 40 to 140. Single ratios moved by a factor of two between turns.

## Names are written out

Quantities and tables join classes in one set of names, with one check for cycles, and are written out at each use. Nothing
after the parser knows a quantity, so units, refusals and live time work as for any expression. A table is one more operator.
Writing out repeats work (`1.9 <= e <= 2.5 or 4.4 <= e <= 5.5`), so the emitter now reuses any step that it has already made.

## How derived data serves a table

| Option | Verdict |
|---|---|
| A table is a term, known by a hash of its content | Exact, but each calibration is a new kind and reads the bands. Lists would also keep megabytes of table alive. Not built. |
| The prover works out bounds as it goes | A proof runs for each recipe in the cache, so the bisections would be repeated dozens of times in a call. Not built. |
| The parser attaches a looser and a stricter plain cut to each comparison | Chosen. Built once, and carried along by `with_subject` like any operand. |

The limits come from bisection on the interval arithmetic that already judges bands, not from algebra. So each is proved, for any
expression and any column type, and an unforeseen form gets no limit instead of a wrong one.

Both forms are needed. A list's pairs need the looser. Its vetoes must drop less, and need the stricter, which has to include "within the
table's edges" because the value is NaN outside. For a member's cut the envelope takes only the looser into the outline. That makes the
calibrated search the same kind as the plain one, and the first calibrated search is served by the plain search's list.

Two tables are the same term only if they are one object. No envelope holds a table, so across searches the question never comes up.

Wrong first guesses:

- The looser limit was proved for numbers only. `isnan(energy) * scale > 0.5` passes NaN, which any limit fails.
- Interval multiplication gave up at 0 times infinity, so one dead cell of 0 took away the limit on energy. Such a corner now counts as 0.
- Times as float64 are 256 ns coarse, so an event just before an edge fell in the next bin. Such edges are kept as integers too.
- Under `shifts`, `delayed.e` in `where` read a table by time at the moved time. The random searches found it. Names now read the event's own.

Times the plain search, with a new table by run and a new 20 by 20 map in every turn:

| Search | Count | Rows | By the command | Without shortlists |
|---|---|---|---|---|
| Standard | 1.27 | 1.06 | 1.13 | 1.37 |
| With vetoes | 1.29 | 1.18 | 0.86 | 1.39 |
| Low threshold | 1.24 | 1.26 | 1.00 | 1.79 |
| Off-time | 1.68 | 1.09 | 0.98 | 1.59 |

An earlier run at a third of the load gave 1.31 for the off-time count. It had scalar lookups, with which the off-time search without shortlists was
at 2.19. What is left there is mostly reading `x`, `y`, `z` and `run` for every event that passes the plain limit.

## Large tables

Keys of a JSON object are kept in order, which makes reading 100,000 of them quadratic. The client therefore sends runs and values as base64.
Against a plain search of 7 ms, 3,000 runs and 10,000 cells take 16 ms, 100,000 runs 94 ms, and a million cells 470 ms.
Half of the nodes' time goes to the JSON lexer, since each node reads the whole request. Sending a table once and naming it by a digest
would remove that for a repeated search, but needs a way for a node to ask for what it lacks. It is not built.

## Live time

A map that is NaN outside its edges is a hidden cut on position, and a NaN for a run a hidden cut on run. For live time those cuts are written
out beside the comparison, and the existing analysis takes them from there. They may narrow the probes' volume but never bound it: edges
out to 100 m would otherwise have passed for the detector. What changes with both place and time is refused.

## Exact sums

Weights must give the same bits for any slicing, and tallies add integers.

| Option | Verdict |
|---|---|
| Floats, added in slice order | Slices are cut by the clock, so the order is not fixed. |
| One 128-bit fixed point | Needs a scale before the data is seen. Weights of 1e-43 would vanish. |
| Digits in base 2^32 over all of float64, allocated as used | Chosen. A weight touches three digits. The result is `math.fsum`'s, so the reference checks it to the bit. |

A near's sums use the same digits. Running sums of exact digits can be subtracted, so a window's sum costs the same however many events it holds.

## The closest

"Closest" could mean in space, in time or to a track. The default is in space, and `by` takes any expression. In a crowd the distance case uses a
k-d tree whose top splits are by event order. Ties go to the later event, and the tree prunes by that too, so a source at one point is no worst case.

Pages shrank their batches when a batch was slow, but building the tree costs the same for any batch. With windows of 1 s in a burst of 1.6 million events
the closest took 15.7 s, and sums 0.76 s. Leaving that shared time out of the pacing gave 2.9 s and 0.38 s.

A window's events are still read once for each batch of up to 32,768 prompts. With windows longer than the burst that shows: from 0.2 to 1.6 million
events, the time for each event grew 3.7 times for sums (1.4 s in all) and 1.8 times for the closest (12 s).
