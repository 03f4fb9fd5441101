# Accidentals and bursts: members before pairs

*0.9.0 replaced this by [one join](one-join.md).*

## The problem

Single events with vetoes cost 280 times the loop, shifts 55 times, and off-time windows 11 times. The first guess was that vetoes were worked out again for each batch. **That was wrong:**
with plain energies, radii and distances in place of the drawn ones, the same searches cost 2.2 to 4.5 times the loop. The cliffs were forms of cuts, and were mended there.
The exact engine alone was no way out either: it took 7 to 40 times the loop. What then led the profiles was the estimator, at about 400 ns a call, and bursts.

## What each step gained

Nodes' CPU in ms, the better of two calls, on five nodes and 12 million entries with a shower of 3 s. The machine had a load of 40 to 150 on 32 cores, so differences under a third mean nothing.
Steps were built in groups, and other work on skims came in between, so only the examples that a profile tied to one step are given.

| Step | Example | Before | After |
|---|---|---|---|
| Formulas and classes take their turn among the vetoes by yield; a distance by hand needs no estimate; two windows that touch are one look | All | | No gain beyond the noise |
| A term's verdicts are remembered by the event's codes | Shifts with two masks, detector 18 | 2,370 | 1,290 |
| A warm sketch serves a short scope, such as 2 s of a burst | Shifts in a burst, 18 | 857 | 21 |
| Members are judged before pairs, whenever a join overflows | Slow pairs, 18 | 101 | **979** |
| The same, but only the side whose candidates are expected to outnumber it; a look from one member is made once | The same | 979 | 128 |
| | Off-time in a burst, 4 | 503 | 55 |
| A dead time gives up after eight doubtful events | Shifts in a burst, 4 | 75 | 22 |
| The usual word of a wide mask has its own code | Slow pairs, 4 | 589 | 43 |

The first way of judging members took any failed join for a crowd. With rare prompts the first chunk is merely too long, and it then judged every delayed event of a thousand seconds.

The last step was found by printing each survey: 199,000 pairs were left open for no result. A 64-bit mask with 12% wild words was coded by rank, and ranks are compared as float32.
So its usual word shared a code, and no event was ever sure to pass.

## On new detectors

`./dev bench detectors --draw 4 --seed 77 --entries 2.4e7 --searches 2 --nodes 5 --burst 3`, on the same busy machine, with each search asked once. **The targets of 2 and 1 are missed.**

| Gain on the better loop | singles | off-time | shifts | slow | hours | burst-vetoes | burst-off-time | burst-shifts |
|---|---|---|---|---|---|---|---|---|
| Median | 0.15 | 0.67 | 0.73 | 0.80 | 0.24 | 0.30 | 0.36 | 0.21 |
| Worst | 0.15 | 0.17 | 0.59 | 0.18 | 0.21 | 0.12 | 0.05 | 0.03 |

A node that had only its skims in memory searched 2 s of a burst by exact values, since that is under a 16th of a segment. With a 64th, the three kinds in bursts went from 43, 46 and 51 ms to 14, 12 and 7
on detector 985307, and from 19, 162 and 133 to 9, 124 and 90 on 524937. The rest on that one, whose burst lasts 8 s, was not profiled. The price is that such a scope may read a cold sketch.

## Cut flows

A member's first sure veto and first doubtful one settle most pairs of a crowd without forming them. With a member's cut judged once for all its candidates, four cut flows in bursts went from 190 to 670 ms to 70 to 140.
**They still cost 1.3 to 11 times the count** on new detectors, against a target of 2. The steps before the vetoes must count every pair, so an off-time window in a burst tries about a billion distances, for 3 to 4 s.
Counting those by boxes, and the window's step from the sketch's masks, is what is left. Cut flows with shifts, or with a near in `where`, still form each pair.

## Not done

Counting sure pairs without forming them. In the drawn searches, outside bursts, candidates seemed too few for each member for that to pay; this was not measured.
