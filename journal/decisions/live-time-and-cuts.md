# Live time follows the cuts, and slips in cuts are refused

## The problem

In 0.3.0 only `vetoes`, `runs`, `times` and `gap_margin` changed the live time. Analysts write the same things as cuts,
and got a wrong rate without a word: `run <= 1` on two runs of 100 s gave 200 s, and a muon veto written as a class
gave 100 s for 90. `~(flags & 1)` and `module == 1 or 2` passed every event.

## Run and time

| Option | |
|---|---|
| Refuse any cut that names `run` or `time` | Refuses a threshold that changes by run, which is honest. |
| The interval analysis that plans use | It works in float64, so today's times are off by over a microsecond. |
| **Try the cut once for each stretch** | Exact to the nanosecond. |

Tests of other columns are replaced by whichever outcome suits the cut. What is left changes only where a run starts
or a limit on time is crossed, and bisection with the compiled test finds that moment. `time % 1 d` has no such few
moments, and is refused.

## Classes and nears

They are rewritten as vetoes before planning, so the engine knows nothing of it. The first idea was to charge for
every cut on another event. That is wrong for a tag: Li-9 always follows a shower, so asking for one loses no time.
So a cut is a veto if no pair passes once the other event is seen, a tag if a crowd of such events at the same time
and place helps every test of it, and otherwise refused. `mu_gap > 1 s` is both, and is refused.

The test plants an event at every nanosecond, so that the number of pairs found must equal the live time.

## A column that stands for a place

| Option | |
|---|---|
| Refuse every cut on the user's columns beside a veto by distance | Refuses `not muon`, so most of `examples/`. |
| Guess from the form, such as `==` on an integer | Misses `r_fit < 5000`, and refuses `quality == 1`. |
| Put probes where real events lie | Radioactivity crowds to the wall, and the signal does not. |
| **Look for a part of the volume where no sampled event passes** | Chosen. |

The sample is about the first 131,072 events in scope, on a grid of 8 by 8 by 8. It is bounded by time and not by
segments, so every cluster gives the same verdict. It misses a place that shows only in later runs, or with fewer than
about 20 events to a cell.

## Not changed

A probe whose delayed event falls in a gap, or after the last run, still counts as live. An off-time search loses its
`dt` before each gap that way: 3 s, or 0.1% of a run of an hour.

## Slips

Refusing whatever the analysis proves always true was rejected: `r >= 0 m` at the end of a sweep is honest, and
`x != 1 or x != 2` is beyond intervals. Each slip is matched by its form instead, in `expr/mistakes.cc`.

## Histograms' memory

The limits allowed a gateway 256 histograms of a million bins. On five local nodes, 64 at once took the nodes to
920-1,938 MB. With bins counted at admission they peak at 683-815 MB, and all 64 finish as soon (22 s, against 24).
A worker has no budget of its own, so its load still grows with the number of gateways in use.

## Two faults in rates, found by reading the manual

**The error under overlapping shifts.** With 20 shifts 10 µs apart and a window of 1 ms, the rates of 1,000 intervals scattered by 0.0022 Hz,
and their error said 0.0005. The variance is now the count times the mean number of shifts that see a pair, worked out from the shifts and the `dt` that the cuts allow.
That takes accidental pairs to lie evenly in `dt`. A refusal would have turned away a sound rate. Counting each pair's repeats would be exact, but was not tried.

**Values without pairs.** `by` took its values from the pairs, so a module with live time and no pair had no row. A search for the prompts alone now finds the values.
Its cost at size is not measured. A value that no event passes `prompt` with still has no row: finding it would read every event in scope.
