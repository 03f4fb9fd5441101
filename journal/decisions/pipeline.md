# One pipeline on exact values

Release 0.8.0 had two engines. A coarse pass of 5,200 lines worked on a byte of code for each value (sketches.md), and an exact
engine of 6,900 judged what the codes left open. Both are replaced by one pipeline: source, filter, window join, `where`, vetoes, sink.
This entry has the decision, and the first two stages. [experiments/coarse-pass](../../experiments/coarse-pass/README.md) says where the old design is.

## Why the coarse pass went

| It gained | It cost |
|---|---|
| 0.7 to 1.6 ns a row on all rows, in 6 to 12 bytes of memory a row | Whatever it could not decide fell to a floor of 110 to 150 ns, since exact values were stored by row |
| Dense counts without an exact value, where codes also said yes | Saying yes made it a second engine. Between them they had ten joins and eleven vetoes, most of them there to avoid that floor |
| 15 ms for a standard search of 50 million entries, asked again | On detectors that it was not tuned to: 0.6 to 1.9 times a loop's speed, and 50 loops for the dearest search |
| | A ratio of two columns went through interval arithmetic row by row, for 30 ns |

A probe of 480 lines on exact columns about matched both engines, and had no cliff. So the coarse pass was deleted first, and each
stage of what was left was rewritten in place. The drawn searches that had proved the coarse pass now compare skims with all rows (`layers_test.cc`).

**What is lost:** a search that no skim serves now reads 20 to 45 bytes an entry from the page cache, where it read a few resident codes.
On the balloon detector, in one run, standard searches cost two thirds of what they did in 0.8.0. But Bi-Po-212 cost 2.2 times as much, and single events 2.9 times.
The dearest search cost 6 loops, where it had cost 72.
Codes that only exclude could come back as one more source. They were not built.

## How the figures were taken

The nodes' CPU in a cluster of five on two cores, with the balloon detector's 20 million entries, from the page cache.
**The machine was at a load of 60 to 400, and repeats differ by a factor of two.** Bytes and shares of a profile can be trusted, and times only roughly.

## The source

- A list of events is entries of layers, or indices into a parent list. A column is read for the whole parent once half of it is
  wanted, and otherwise just for those events. So the pairs of a crowd share one read, and a few survivors cause no large one.
- In each block a scan weighs 20 ns for each window against what the cut has cost so far, and then seeks or scans.
  A fixed 64 entries for each window was tried first. It scans whole blocks through a dear cut.
- **A wrong guess:** galloping from an interpolated place. Each window waits for its own cache misses, and that was 27% of a standard
  search on the modules detector. Now all of a block's windows go through the join's vector kernel together.
- In a short window the next entry's time rules out most members, before any column of the cut is read. Not timed by itself.
- Each interval of a scope was a step of its own. Close ones now share a step: 100,000 in one run cost 0.27 s, against 1.1 s on another set of events.
  A million still took 20 to 40 s, nearly all of it in sending and parsing them again for each call.

## The filter

A cut's conjuncts are grouped by the columns that they read, and ordered by cost over share dropped. Survivors are bits while
they are many, and a list once gathering is cheaper.

| Change to the evaluator | Why it is exact | Gain |
|---|---|---|
| A limit is moved to the stored type, and a mask is tested with it | The limit is rounded inward to the last float32 or integer that passes | Not timed apart |
| `r`, `distance` and `sqrt` are compared as squares | A rounded root never falls, so one largest square passes | The same |
| What depends only on constants and `run` is worked out once for a block | | The same |
| `~a & b` stays in 64 bits | A mask hides the rest | 14 to 7 ns |
| `exp`, `log`, powers and angles by vectors | See below | 6 to 18 times, by the table below |
| `%` of floats by one fused product | The rest is exact, once the quotient is right | 9 to 3 ns alone. In a node it stayed at 43 ns: NaN still took the slow way. Without that it is 25 |

On values in the processor's cache, two limits take 0.2 ns, `r` 0.7 and a ratio 1.0. All of evaluation is now 6% of a standard search. The interval arithmetic that is left proves which skim serves, one case at a time, so its vector form went.

### Functions

same-bits.md took 40 to 430 ns a value for the nearest float, since no example used these functions. Of the two new detectors' searches,
a third have a logarithm, a cube or a track's angles. Each function is now estimated as the sum of two floats, from a table of 256 steps and a
polynomial. If all within 2^-66 of that round alike, it is the result; the rest go the old way. So no answer changes.
22 million drawn cases agreed bit for bit on each instruction set. That test found one mistake: large angles were reduced by too few digits of the step.

| ns a value, in the cache; the least of 40 turns | `exp` | `log10` | `sin` | `atan2` | `x**1.5` | `x**3` |
|---|---|---|---|---|---|---|
| One by one | 75 | 46 | 77 | 57 | 136 | 123 |
| By vectors, within a cut | 5.2 | 7.1 | 6.4 | 6.0 | 10.6 | 7.0 |

Failed fits were the surprise. They leave the same zero or negative number in many rows, and each went the slow way. Negative
numbers are now settled in the vector, and a repeated argument takes the last result. That took `energy**1.5` in a node from 129 to 31 ns.

## The floor

| With `skims=False` | 0.8.0 | Now | Target |
|---|---|---|---|
| Seven standard searches, ns an entry | 110 to 150 | 11 to 29, for 20 to 45 bytes | 10 |
| A ratio of two columns | 30 | 5 to 6 | 3 |
| One limit | | 2.3 to 3 | |
| 1,000 events by number: a count; one column; all 20, in ms | 80 or more | 6; 11; 45 | 10 |

Copying from the page cache and checking it are half of the floor, which comes to about half a nanosecond a byte. A cut that leaves
one row in 300 still touches nearly every tile of its other columns. To read less, those would have to be tested after the join in time. That is not built.

On one run of 3.6 million entries, 60 unused columns cost nothing on all rows. With skims they made a search of 3 to 5 ms about 1.7 ms dearer,
evenly over its profile. A friend's column cost 1.4 to 1.6 times a stored one there, and 2.3 times in a cut on every row.

## A column that a neighbouring run lacks

Every expression was checked against every run in reach. But a run outside the scope has no prompts, so it is no longer asked
for a column that is read of the prompt alone. Each role's own reach would be finer still. It would need a schema for each role.
