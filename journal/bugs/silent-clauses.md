# Silent clauses

**Problem.** [A hundred rates](../measurements/hundred-rates.md) left rates of 0.52 to 0.75 of the truth, wherever time was lost without a silence in a column of up to 255 values.

**Decision.** The events that pass a clause have silences, just as a part's do. One more census finds them: for each clause on the user's columns, for all of a member's together, and for
`not isnan(c)` wherever a NaN in `c` fails a clause. It does so for the detector and for each part, by the same 40 mean gaps. This replaced `run_check`, which saw only whole runs and judged by a sample.

| Considered | Why not |
|---|---|
| Storing silences by bit, and of NaN | It needs a new stored format, and misses floats, counters and a flag in one module |
| Only a member's whole cut | A rare selection would hide an outage that one of its clauses shows |
| Limits on energy and position too | A reactor that is off would be refused |
| Letting `max_silence` take such a silence out | It is given for a tripped module, and would then silently raise the rate of a signal that truly comes and goes. The refusal lists the `times` |

## Cost

CPU ms of five nodes for one search for pairs in 8 million events: the mean of ten calls, on a busy machine.

| Cuts on energy, place and | `live_time` before | Now | `count` without sketches |
|---|---|---|---|
| A flag of few values | 18 | 14 | 1,900 |
| A float of the user's | 18 | 590 | 1,250 |
| A flag, with eight parts | 21 | 950 | 1,870 |

The first needs no scan: the sketch shows that no column has a NaN, and the stored presences serve. The others read every event, as does any segment with a NaN. That is half of an exact count,
but some 40 to 60 times a count by sketches. [A census on the sketch's codes](../decisions/live-time-on-codes.md) has since mended that.

## The other faults

| Fault | Cause and cure |
|---|---|
| `subrun` needed an option, and `parts="subrun"` gave 20 times the rate | Values whose spans never overlap in a run label times. They are not asked about, and their sum is refused. A cut on them is a clause like any other |
| A part that was live for 2 ms made a sum 60 times too high | The event that ends a silence starts the clock, and was counted too. It no longer is. A second pair in those 2 ms is chance, and leaves the mean right |
| Half of 300 stations were off | A column that `where` holds equal is asked about up to 16,384 values. That alone found nothing: each station had about 70 events, and the outage had doubled its own mean gap. The chance that n events miss a share f is (1 - f)^n and not exp(-nf), and that finds it |
| Under 1,000 shifts the interval held the truth in 35% | The count goes with the product of the members' numbers, so those are counted and their relative variances added. It now holds the mean in 62 to 78% of 579 rows in each of six trials. It is an estimate: it takes all events of a member as equally likely to pair |
| A mistaken gain of 2 gave a run the rate 0 | Singles filled the delayed cut, so the run had its share of events. It must now have its share of pairs too, or pass the strict count |
| `mu_gap < 0.8 s` was reported as a gate | A clause that passes in a crowd of muons is no veto |

## What stays

**Many outages of under 40 mean gaps: no fix can exist.** Take a module that is off for 4 s in each 10, and one that is always on, beside a source that shines for 6 s in each 10.
They give the same events, and the request is the same, but the live times are 60% and 100%. So no answer from the data is right for both. A refusal needs some length from which a gap is doubted,
and outages below any such length remain: as they shorten, the events become those of a steady detector with a lower rate. Only a declaration tells, and a gate is one. `test_hidden_outages.py` tries it.

The argument that single events of over 255 stations had no fix was wrong: see [unnamed parts](../decisions/unnamed-parts.md).
