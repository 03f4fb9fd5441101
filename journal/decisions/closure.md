# A count and its live time must cover the same thing

## The problem

0.4.0 gave rates from half to twice the truth, without a word. Events are counted by the engine, and their exposure is worked out
from the catalog and from probes, so anything that only one of the two knew of biased the rate. The cases had a dozen such things, and
the last two rounds had mended their like one at a time.

They have two causes. The cuts were read test by test, so a test of two columns at once was taken for an efficiency. And the live time never
looked at the events, so it believed the catalog and the volume whatever the data said.

## The test

`tests/search/test_closure.py` draws a flaw of the data, a way to shut a run out and a veto, on a stream of known rate. A search must
give that rate, or be refused for the cause that was planted and give it once the way on is taken. Any other refusal fails the test, so
refusing everything would not pass.

## Cuts

| Option | Verdict |
|---|---|
| Try the cut for every run and every module | The modules are not known without the data, and the product grows with each column. |
| **Put in the columns that the cut fixes, work out each part that the run decides, and bound the rest** | Chosen. Eleven ways to shut a module's run out give the same nanoseconds. |

What still mixes the run with an integer column is refused, if it differs among the runs in scope. `nhits > limit` with a table by run is let through,
and so is a flag: those are nearly always efficiencies.

**Wrong guess:** that bounds would catch every table. A threshold of 9999 MeV for a bad run can be passed, on paper. For one module the events show it.
For several, a table is refused if a value is over 100 times its median.

## Silences

| Option | Verdict |
|---|---|
| Refuse the write | It would stop the live run. |
| Leave long gaps out of the recorded time at the write | It mends nothing that is already stored, and a wrong guess, on a pulsed source, would be a wrong rate for good. |
| Keep each run's longest gaps in the catalog | Free to ask, but old runs have none. |
| **Look at the times when live time is asked for, and remember each segment's longest gap** | Chosen. A node reads a segment's times once. |

The run's mean gap alone is no measure: one second of 100 kHz in 1,000 s of 1 Hz makes every usual gap 100 mean gaps. The neighbours alone are none either, since
showers come in clusters. A silence must be 40 times both.

Time that was declared with the events is believed. A reprocessing inherits it, but inherits the belief only with as many events as before. A reprocessing
by 0.4.0 did not note that it had inherited, so its time is believed too.

## Members that are counted and not live

Leaving them out of the count would change what a search returns, and hide events. So live time is refused, and `scope_of = "both"` is the way to a count that fits.
The same key serves shifts. Making it the default under shifts was rejected: the shifted counts of two scopes would no longer add up to that of both, and an alert of
a few seconds would find nothing.

## dt

No one `dt` is right for signal and for accidentals. Averaging over the window would be right only for the latter, and would end exact figures. So the live time is measured at the least and
the greatest `dt` that the cuts allow, and refused if they differ by 2%.

## The volume

The grid of 8 by 8 by 8 needs 20 events in one cell, and can't see a cut that is 10% too wide, which is 25% of the volume. How far the events reach in 28 ways can, and
with a few hundred events. If they leave over half of the volume unseen, the search must name it.

## What no check can see

A pause of under 40 mean gaps. A module that is off, in a search over all modules: that looks like a lower rate. A run in which a cut fails, if it is the only run in scope.

## The refusals of 0.5.0 in full, moved from the manual

| The search has | Write |
|---|---|
| `events`; a cut on `event`; a test of `time` that is no plain limit, such as `time % 1 d < 12 h` | `runs` or `times` |
| A cut or table that shuts a module out of some runs, and passes other modules | One module at a time |
| A class or near that drops only some pairs, such as `mu_gap > 1 s`, which also asks for a muon. With `shifts`, any near that drops pairs, or a class that drops one member only | A veto |
| `not crowded`, for a class with `at_least` above 1; a cut on a near's sum | Leave it out, as an efficiency. A veto whose `events` is such a class is fine |
| A veto that reads a member's column other than time and position, unless the cuts fix its value | A cut that fixes it; or leave the veto out, as an efficiency |
| With a veto by position, a volume that changes with the run | Each volume's runs apart |
| Shifts that reach recorded time outside `runs` or `times` | `scope_of` |

| The events show | Refused from | Write |
|---|---|---|
| That the live time depends on `dt` | 2% between its least and its greatest | `dt` |
| A member outside recorded time | One event | `times`, with `scope_of = "both"` |
| A silence: a pause, a missing file, a stray time | 40 of the run's mean gaps, and 40 times most of the 64 gaps around it. Never in time that `live` declared for these events | `times` or `max_silence` |
| A run in which nothing passes a member's cuts, plain limits on energy and position aside | 50 events missing, by the other runs | `runs` |
| With a veto by position: a volume that reaches beyond the detector, or a cut such as `module == 1` that stands for a place | 3% of the volume, and 70 events missing; or 20 in one of 512 cells. Judged on about the first 130,000 events in scope | That place, as a cut or as `volume` |
| Too few events to judge that | They leave half of the volume unseen | `volume` |
