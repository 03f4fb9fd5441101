# Accidentals and hours: counting without forming pairs

*0.9.0 replaced this by [one join](one-join.md).*

## The problem

Off-time windows and shifts cost 3 to 5 times the loop, and windows of hours 5 to 7 times. The dearest had up to four pairs for each member. Each pair went through every veto on the sketch,
and most went through them again on exact values, since a distance on a grid of 254 steps is often a maybe. A pair of the result cost 1 to 1.3 us.

## Rooflines

These are estimates, for searches whose members are 3 to 25% of the rows.

| Step | ns a row |
|---|---|
| Positions are needed from nearly every unit, so all 25 bytes a row are copied and checked | 3 to 10, by the load on memory |
| Listing members and isolation events from the sketch | 3 |
| Vetoes for each member, and pairs, eight at a time | 4 |
| The loop, measured: off-time and shifts; hours | 14 to 90; 3 to 13 |

So twice the loop's speed looked possible for the dear accidentals. For hours the read alone is about the whole loop. Codes can't spare it: a veto that covers half the events has a radius of about 2.4 steps,
which on paper leaves half the prompts as maybes.

## The design

- `Sight` counts what each anchor sees, with eight anchors in a vector and one event a step. It takes a sphere, a tube, equal integers and a comb of even shifts. Only an anchor with an event within rounding of the limit forms its matches.
- In crowded windows the anchors go into a tree of boxes, and each box hands on only the events near it. That serves hours and bursts alike, and needs nothing in the cache. `Grid` stays for looks whose matches are wanted in order.
- `Screen` lists each veto's events once for a group of prompts, and gives each member its first sure veto and its first doubtful one.
- `PairCounter` counts by those fates, for a count or a cut flow. It forms only the pairs in doubt.
- The coarse pass judges a sample of its candidates, and hands the page over if pairs are dearer than members (`hand_over.cc`).
- A near that must see nothing becomes a veto. Under shifts, a cut flow counts its window apart, so it no longer forms the pairs that fail `where`.

## What each step gained

Nanoseconds a row by `experiments/index`, on 30 million rows of seed 220816015. **The machine was at a load of 60 to 130 on 32 cores, and equal runs differed by up to a third.**
Rows marked * ran side by side on one core. Others' work on the coarse pass came in between, so only those rows compare like with like.

| Step | Searches | Without | With |
|---|---|---|---|
| Handing over * | Off-time, 32458 | 31, 138, 116, 61 | 39, 46, 78, 41 |
| | Off-time, 816275 | 212, 71, 82, 68 | 108, 70, 54, 75 |
| | Shifts, 816275 | 58, 41, 82, 97 | 83, 53, 78, 83 |
| | Hours, 32458 | 20, 2.3, 2.1, 4.6 | 12, 4.0, 3.2, 4.7 |
| | Hours, 816275 | 21, 8.2, 22, 41 | 17, 12, 22, 39 |
| Times and `module` from the sketch, and one read for a member's cut and place | Exact rows of an off-time search, 687414 | 13 million | 0.7 million, in the same time |
| | Mean of off-time, 816275 | 100 | 81 |
| Parsing units lane by lane | Share of the profile, 816275 | 20% | 6%, but of fewer rows |
| Groups of 4,000, 8,000 or 16,000 prompts | | | No difference beyond the noise |
| Holding blocks for the next role's read * | Off-time; hours, 816275 | 77; 23 | 76; 27. Dropped |
| All of it, and the others' work * | Off-time cut flows, 32458 | 86, 307, 182, 183 | 37, 52, 69, 23 |
| | Hours, 661289 | 2.9, 4.2, 31, 3.0 | 1.9, 1.9, 12, 0.3 |

The trial of handing over forced it for more searches than the constants now do. The tree, the near as a veto, and looking only beside a rare veto's events were not timed apart.

## Through a cluster

The gain on the better loop by `./dev bench detectors --entries 1.2e7 --burst 3`, before and after. **The targets of 2 and 1 are missed for every kind.** "After" has the others' work too.
The first four detectors are of seed 220816015, with three searches of a kind: before at a load of about 10, and after at about 100. The last three are of a new seed, 140939477, with two searches and both builds at that high load.

| Detector | Off-time | Shifts | Hours | Bursts with vetoes |
|---|---|---|---|---|
| 687414 | 0.33, 0.38 | 0.47, 0.40 | | 0.20, 0.79 |
| 32458 | 0.19, 0.29 | 0.24, 0.41 | 0.14, 0.53 | 0.90, 0.81 |
| 816275 | 0.27, 0.28 | 0.50, 0.71 | 0.16, 0.42 | 0.19, 0.50 |
| 661289 | 0.48, 0.39 | 0.30, 0.36 | 0.20, 0.32 | 0.21, 0.40 |
| 522952 | 0.31, 0.51 | 0.47, 0.61 | | 0.48, 0.71 |
| 965004 | 0.68, 1.06 | 0.92, 1.45 | 0.46, 0.65 | 1.96, 1.09 |
| 956170 | 0.40, 0.35 | 0.18, 0.29 | 0.17, 0.32 | 0.62, 0.84 |
| 32458, with the last wrong guess below mended | 0.37 | 0.38 | 0.44 | 0.91 |
| 816275, likewise | 0.56 | 0.94 | 0.37 | 0.17 |

## Wrong guesses

- **That a member would cost 30 ns.** It costs 130 to 350. The kernels are a tenth of that. The rest is some twenty passes over each list, and a read of the same units for each role.
  So where members outnumber pairs, as in the modules of 687414, the exact engine took 40 to 70 ns a row and the sketch 21 to 46. Those stay on the sketch, and so do their cut flows.
- **That candidates tell when to hand over.** A clump of neutrons has many, and no pair. One search went from 4 to 32 ns a row. A sample now goes through the vetoes first.
- **That shifts would gain as much.** A veto around the other member looks from a time that only the pair knows, so most members stay in doubt, and their pairs are formed.
- **That the engine's benchmark would do.** In a cluster whose cache could not keep the sketch, each group was too small to be worth it, and every row's cut was worked out exactly.

## What is left

| Gap | Idea |
|---|---|
| Hours and accidentals read every unit, once for each role | Positions as a column of their own; one read for both members |
| Shifts form most pairs | Bound a veto around the other member by its radius plus the pair's |
| A cut flow with a near in `where`, or any `where` beyond a distance and an equality, forms the pairs within that distance | Treat the near as a first veto |
| Rows and histograms form every pair that passes `where` | Leave dead delayed events out before matching |
