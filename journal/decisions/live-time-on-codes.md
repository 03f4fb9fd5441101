# Live time on the sketch's codes

**Problem.** Live time should cost at most twice a count. A cut on a float of the user's made it read every event. So did a plain cut on `r`, since failed fits leave NaN in every segment,
and so did the [search for unnamed parts](unnamed-parts.md). That was 25 to 140 times a count.

## Silent clauses

**Decision.** The events that surely pass a clause are those that its negation's masks leave out, and their ticks serve as times (`coded_census.h`). That census is rough, so it can only accept:
before any refusal it is taken again exactly, and the message is the same for any segments. Events in doubt are left out if they are under 1 in 32, and otherwise read.

| Considered | Why not |
|---|---|
| Listing the events through the coarse pass | It settles each maybe. One code in 256 lies in a fifth of the units of 64 rows |
| Accepting if the longest gap is under 40 times the time over the count | A burst doubles the count, and the longest of 95 billion gaps is already 25 mean ones. It needs the histogram |
| Taking the stored presences where few events fail | It would miss a rare part whose every event fails |

Adding each event to a `Presence` took two thirds of what was left. It now steps over about eight events at a time, and looks closer only where a step is longer than the longest gap so far. That gap stays exact.

## Unnamed parts

Their census doesn't depend on the search, so a node keeps each segment's in spare memory, as it does that of each clause without a table. Storing it would slow each load by a pass for each set of columns. The first call still reads those columns, unless `parts` is given.

On the drawn detector 5, with six integer columns, a source burst was refused: its rare combinations each seemed to be on for 3% of the time, since the 250 s after them were no silence for so few events.
A value is now on only from its first event to its last.

## Places

The check that the events fill the probes' volume took eight samples, and missed a cut that stood for a place in one run of 16. Reading every event would cost 100 counts, and deleting the check would let `r < 30 m` pass on a
detector of 17 m. But the events that fill a volume prove it, whatever follows. So each run is read until they do, and a refusal rests on all of its events. The price is that 3% of the volume may be shut.

## Cost

CPU ms of five nodes for one call on 8 million events: the median of seven, on a busy machine. The searches are for pairs, with cuts on energy and `r`, and `parts` is given.

| Detector, further cut | 0.6.2's count | Before | On codes | With steps | With memory: a new limit each call | The same search again |
|---|---|---|---|---|---|---|
| 4, none | 12 | 628 | 96 | 36 | | 17 |
| 4, a float | 14 | 862 | 122 | 48 | 26 | 18 |
| `juno`, none, eight parts | 11 | 1,659 | 202 | 50 | | 13 |
| `juno`, a flag, eight parts | 10 | 1,823 | 293 | 77 | 39 | 12 |
| 4, a float against the energy | 11 | 1,453 | 389 | 173 | 129 | 16 |
| `harsh`, a veto by distance | 30 | 682 | 194 | 149 | 85 | 94 |
| 4, a float, such a veto and a small `volume` | 10 | 1,251 | 277 | 198 | 131 | 159 |

The target is met for plain cuts and for a limit on a float. It is missed for a new clause with parts (4 times), a clause on two columns, whose doubts are read (12), and vetoes by distance (3 to 13), where probes and the check of places remain.
A node's first call also reads the sketch of all rows: 30 to 150 ms.

Without `parts`, the first call took 0.6 to 1.2 s with two to three integer columns, and 9.7 s with the six of detector 5. Later ones took 11 to 30 ms, and 210 ms.
