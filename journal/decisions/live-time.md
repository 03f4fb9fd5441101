# Live time and histograms

## What live time is

"Recorded time less the vetoes" has no single meaning once a veto names the delayed event or a distance. It is
defined here as the time at which one particular imagined pair, a probe, would survive. Exact and sampled vetoes then
measure the same thing, and a test can check it by trying every nanosecond.

| Choice | Taken | Others |
|---|---|---|
| The probe's `dt` | The start of the pair window, or an option | 0 is wrong for an off-time search, whose members are vetoed independently. Drawing it from the window would make whole-detector vetoes inexact. |
| Where probes lie | Uniform within the search's cuts on position | At the positions of real prompts: those are mostly radioactivity at the wall, and the signal is uniform. A default detector size would be silently wrong for any other detector, so a search without such a cut must give `volume`. |
| A veto on `prompt.energy` | Refused | It would need a spectrum to be assumed. |

The box to draw from comes from bisecting `can_pass()`, so any cut that the analysis can bound will do.

## Who owns a moment

Slices are rows, and live time is about the time between rows: before a run's first event, in a run with no events,
in a scope that falls between two segments. So each row owns the time from its own to the next row's, and sums are
the same under any split. Letting the slice at a segment's first row do the whole segment would be simpler, but would
count time twice or never if compaction moved that row during a search.

Probes are placed by a counter-based generator from (seed, run, number), one in each equal part of the run, so no
node needs another's state. They count only where the exact vetoes leave the detector live, which keeps that part out
of the error.

A neighbour skim may serve a veto within 2 ms and 3 m of a real pair, but not of a probe, which is no event. The
planner turns that proof off for live time, and a test with only lone events guards it.

## Checks

- Whole-detector vetoes equal a count over every nanosecond, for segments of 1, 13 and 1,000 rows and slices of one.
- Over 40 seeds, the mean squared pull against a known volume fraction lies between 0.4 and 1.6.
- On ten generated runs (40 million entries), the live fractions of the examples are below. Skims on and off gave
  the same figures.

| Selection | Live fraction |
|---|---|
| juno-design | 0.8457 ± 0.0010 |
| juno-2022 | 0.9571 ± 0.0006 |
| accidentals | 0.9064 ± 0.0006 |
| kamland | 0.7263 ± 0.0012 |
| daya-bay-h | 0.97745, exact |

## The cost of a histogram

The aim is at most 1.2 times a count. CPU time in one process, on 4 million events at 1 kHz, best of seven, on a
shared machine. The axes are `dt` in 50 bins, and then also `prompt.energy` in 100.

| Search | Pairs | Count, ms | Tally updated each batch: 1-D, 2-D | Cells saved up for a page (kept), worse of two runs |
|---|---|---|---|---|
| Every pair within 1 ms | 4,003,459 | 141 to 160 | 1.15, 1.88 | 1.16, 1.36 |
| 10 ms and 10 m | 7,205,101 | 223 to 248 | 1.33, 2.15 | 1.23, 1.40 |
| 1 ms and 2 m | 8,775 | 4 to 5 | 1.04, 1.38 | 1.05, 1.20 |
| Off-time, with energy cuts | 253,968 | 180 to 313 | 1.03, 1.12 | 1.03, 1.04 |

**Wrong guess:** that batches would be large enough to hide the tally, a sorted map. Merging each batch in one walk
of the map looked good against the untuned scan (1.10 and 1.30 on the first row), but against the tuned one that walk
was 9% of the profile. Saving up cells removed it. The map has [since gone](large-histograms.md).

**The aim is missed where there are about as many pairs as events,** chiefly in two dimensions: each axis has to
gather and bin a value for every pair, and a count never reads it.
