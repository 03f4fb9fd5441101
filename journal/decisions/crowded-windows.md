# Crowded windows: a vector scan, and a grid when that wastes its time

*0.9.0 replaced this by [one join](one-join.md).*

At 100 kHz a 1 ms window holds 100 events, and a 100 ms window 10,000. Testing them all costs the rate squared. A grid
of cubes costs eight look-ups for each prompt, and then follows the number that are close. Both were built.

A 10 s shower of a million events, every one a prompt and a delayed candidate. CPU milliseconds for a count, the engine
alone on one core, a single warm run each on a shared machine. All three gave the same counts.

| Window, distance | Pairs | Scan | Grid | Choosing |
|---|---|---|---|---|
| 1 ms, 0.1 m | 2,223 | 110 | 285 | 106 |
| 1 ms, 0.3 m | 56,524 | 113 | 292 | 74 |
| 1 ms, 1.5 m | 5,556,596 | 220 | 689 | 202 |
| 10 ms, 0.1 m | 21,582 | 394 | 333 | 317 |
| 10 ms, 0.3 m | 568,741 | 409 | 423 | 524 |
| 10 ms, 1.5 m | 55,516,042 | 1,656 | 4,126 | 1,629 |
| 100 ms, 0.1 m | 212,432 | 5,248 | 552 | 580 |
| 100 ms, 0.3 m | 5,650,675 | 5,859 | 1,164 | 1,047 |

The plan was to keep the scan and file the grid under experiments. The scan does win by about three times for every
published window, since it tests eight events at once and finds them already in order. But it loses ten times in wide
ones, without limit. So both stay. The matcher builds a grid when spans average over 768 events and a short trial scan
finds under one in 256 close.

The scan works in float64 with the evaluator's own operations, against the largest sum of squares whose root passes
the cut. So it is the cut and not a filter before it, and `distance <= 1.5 m` needs no second test. Counting the 90
million pairs of a calibration burst takes 170 ms.

## Vetoes in a crowd

Testing vetoes only on pairs is right when pairs are rare. In that burst it took 8.4 s, at 90 ns a pair. Two windows are
now derived from each veto, both measured from the prompt alone: the times that all its pairs look at, and the times that
any does. A match in the first drops the prompt before pairing. No match in the second lets its pairs skip the veto. The
same search now takes 0.57 s. Neither is used unless prompts have over four pairs each: in an off-time search they would
cost more than the pairs.

`juno-2022.toml` on that burst still takes 3.2 s. Its neutron class is worked out afresh over 1.2 s of the burst for each
batch, and nothing remembers it between pages.

## Pages

A page resumes from nothing but a cursor, so in a crowd it first reloads its windows. The first version let every group
of prompts extend the deadline by twice its loading time, which could keep a page going to the end of its slice. Now only
the first batch does, by 30 ms at most, and that batch's time sets the size of the next.
