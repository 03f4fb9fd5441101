# The standard search on detectors that it was not tuned to

**Problem.** The pipeline had been timed on two detectors. On drawn ones a standard search cost about what the better loop does, and on 767003 three times as much.
At full size, showers were read from disk for every search.

## Method

[A rig](../../experiments/standard/README.md) runs the engine alone on two runs (8 million entries) of each detector, with 12 drawn searches, and checks every count.
It leaves out planning, which takes 0.4 to 0.7 ms a node. Each time is the least of eight turns, with the skims in the cache.
**The machine was at a load of 60 to 220, and one binary's time varied by a half.** Switching a change on in every other turn of one process brings a ratio to within 2%.
All of the first table's detectors were tuned on.

| Mean ns an entry | Loop | Before | Thinning alone | All changes | Rows tested | Gain over the loop |
|---|---|---|---|---|---|---|
| 102 | 1.04 | 0.88 | 0.15 to 0.17 | 0.14 | 0.5% | 7.3 |
| 103 | 1.44 | 1.08 | 0.39 to 0.46 | 0.24 | 1.0% | 6.0 |
| 105, small and dirty | 1.55 | 0.99 | 1.0 | 0.36 | 2.1% | 4.4 |
| 106 | 1.73 | 0.19 | 0.21 | 0.12 | 2.0% | 15 |
| 107 | 0.86 | 0.35 | 0.17 to 0.23 | 0.19 | 1.5% | 4.4 |
| 767003 | 2.95 | 10.5 | 10 | 0.24 | 3.4% | 12 |
| `harsh`, calm | 1.74 | 0.28 | 0.14 | 0.10 | | 18 |
| `harsh`, a ninth of it one shower | 7.9 | 1.9 | 1.5 to 1.9 | 1.0 | 2.6% | 7.9 |
| Its median search | | 0.74 | 0.27 | 0.23 | | 23 |
| `modules`: gadolinium; hydrogen | | 0.76; 1.12 | | 0.62; 0.59 | 5% | |

"All changes" also has that day's changes to the reader and the filter. A perfect index would give just the results' members, 2 to 400 rows in a segment of four million.
A skim has 8,000 to 140,000, since it must serve any cuts, and each costs 10 to 25 ns. No function has over a fifth of that.

## Thinning stops when the crowds are gone

Timers showed what flat profiles had not. Once members were crowded, **every** veto was applied to **all** of them. The veto after a muon took out the crowds in 0.1 ms,
and then a veto on a flag looked in all rows around 1,100 members that had three pairs among them, for 19 ms.

Now members with no partner in the window go first. Vetoes are applied by price, and only while some crowd is left. The price is the look's estimated cost over the share of **pairs** that it has lately dropped.
The same price orders the vetoes of pairs, so one that reads all rows comes last even in a node's first segment.

| Tried | Outcome |
|---|---|
| Skipping a thinning whose scan costs more than the pairs would | The dearest showers cost 1.7 times as much. The pairs then paid for that scan in each batch |
| Untried vetoes first, as before | A third of a two-segment search went on trying them. Classes and conditions now start dearer |
| Dead time for the veto that had dropped the crowds, so that their members are never read | 0.97 to 1.13 times the cost. The part of its window in which no partner can lie is too short |
| [Plain limits before a power or a table](../../experiments/standard/plain-bounds.patch) | 0.93 to 1.02. Not taken |
| Prefetching in gathers, which are a seventh of the time | 1.04 to 1.23 |
| Huge pages | Within the noise |

## Showers

- Dead time had to cost an eighth of reading the members, which ruled out isolation. It now has to cost less than the members that it may spare. A shower of a million rows that isolation drops went from about 5 ms to 1 or 2.
- A neutron is looked for only in the 2 ms after each muon. One look through a shower went from 11 ms to 0.8.
- No skim has a burst's prompts, so its rows now stay in the cache, and are read ahead. That is 0.4 bytes an entry on `harsh`.
- **A quarter of the searches have no isolation, and still take 20 to 60 ms a shower.** They are most of the mean. Each tests a million rows, and gathers the positions of a third of them twice.

## Skims aim at the detector's own captures

The writer guessed the delayed event's threshold from the spectrum's tail, and its window from a fixed table. But that event is a neutron's capture, and each segment has thousands of those after its muons.
So it now looks for peaks among the followers of the largest events, against the same time before them. It found 0.55, 2.2 and 8 MeV, with delays mostly within a fifth, and both peaks of `modules`. It also finds polonium after bismuth, which analysts seek too.

| Share of searches taken to be for a capture | 767003, rows tested | 105 | `balloon` | Bi-Po on 102 |
|---|---|---|---|---|
| 0 | 64% | 3.1% | 0.9% | 5.5% |
| **0.65** | 2.4% | 1.8% | 1.0% | 2.6% |
| 0.85 | 2.7% | 1.5% | 3.0% | 17% |

- The first form counted all 2 ms alike, missed the peak on 106, and made that detector ten times dearer. Each peak is now judged in the time that shows it best.
- **The choice is as touchy as before.** At 0.6 one of the hydrogen searches on `modules` fell to all rows, and at 0.65 one of its Bi-Po searches does. Four more narrow skims gained nothing.
- All pairs within 8 us now get a skim, of 1.3 to 1.6% of the rows, for Bi-Po 212 and krypton.
- `max(prompt.r, delayed.r) < 5.5 m` now limits each member. That one search was four fifths of the cost of `balloon`'s 25.

## Checks that were not tried

Where a set bit means passed, and a second column says which checks were tried, a failure is rare in neither column. Such vetoes looked in all rows, at 12 us a pair: a third of a search on 103 and 105.
A box's bits may now be gated by another column. The proof takes each check that a cut names as tried and as not, for up to three checks.

## What stays in memory

Twelve searches of 767003 pulled in 9 bytes an entry, much of it long lists that were read whole for a few windows. A chunk of such a list is now kept only when its tiles have cost a quarter of it. That saved only a tenth to a quarter.
Reading ahead went by a skim's length, and filled a tight cache with short skims that few searches use. It now goes by the writer's own estimate of use for each row. The first depth takes 0.4 to 1.7 bytes an entry. That was not timed on a cluster.

## Whole nodes, on six new detectors

`./dev bench detectors --draw 6 --rows standard --searches 5 --entries 2.4e7 --nodes 5 --cores 4`, seed 2122636801, with the day's first build as `--baseline`.
None had been seen before. One run, at a load of 145 to 220; each of ten searches was asked once and checked. The disk allowed no more entries.

| Detector | Loop, ms | Before: mean | After: mean; median; worst | Gain over the loop |
|---|---|---|---|---|
| 765655: modules, 0.55 MeV | 31 | 33 | 25; 22; 55 | 0.96 to 1.2 |
| 984187: dirty, with a burst | 104 | 121 | 97; 54; 548 | 0.85 to 1.1 |
| 267706: large, with a burst | 87 | 34 | 32; 22; 87 | 2.6 to 2.7 |
| 822834: small, 0.55 MeV | 59 | 174 | 58; 42; 193 | 0.34 to 1.0 |
| 296367: tiny, 0.55 MeV | 35 | 33 | 22; 20; 53 | 1.1 to 1.6 |
| 483443: modules, with bursts | 60 | 147 | 27; 23; 51 | 0.41 to 2.2 |

**The targets of 10 and 3 are missed: the median is 1.4, and the worst 1.0.** They were 0.9 and 0.34. Loads cost no more CPU, and the disk is within 2.5% either way.
At this size each node has about one segment, and most of a median search of 20 to 23 ms is planning, calls and cold caches, which do not grow with the entries. So the gain should be higher at 100 million, but that was not measured.
In the rig afterwards, 822834 gained 3.8. On 984187 the median search gained 10, but one search in ten found no skim and took its mean to 1.7.

## Counting the falls

The worst searches there had found no skim. Such falls need no loop to count, so 80 searches were put to each of twelve detectors. 216 of the 960 fell.

| Cause | Falls | Change |
|---|---|---|
| With hits and no energy, a track's direction was taken for the main size | 160: all, on two detectors | A size that most rows have comes first |
| Failed fits with energies of 10^9 looked like a population of muons, and gave the delayed event an upper limit. But a correction by radius can bring such an event into any range | 48 | No upper limit where many huge events lie far outside the detector |
| A window of 350 us, between the spans of 320 and 720 | 8 | That span is now 400 |

After that, none of 720 searches of twelve more detectors fell. One of those, 305, still cost 6 ns an entry: its vetoes on neutrons and muons found no list.
Six more new detectors were then timed as above (seed 1759656153, eight searches, at a load of about 60):

| Detector | Loop, ms | Mean; median; worst | Gain |
|---|---|---|---|
| 39679: modules, many outer muons | 79 | 228; 227; 252 | **0.35** |
| 169113: dirty | 69 | 48; 37; 125 | 1.5 |
| 511147: with a burst of 9 s | 35 | 37; 24; 83 | 0.93 |
| 798303: tiny, 0.55 MeV | 51 | 22; 17; 43 | 2.4 |
| 452401: modules, 8 MeV | 12 | 11; 9; 27 | 1.1 |
| 736927: large, 0.55 MeV | 43 | 28; 26; 39 | 1.5 |

On 39679 the outer detector's hits were the main size, and every search fell. The rule for that size was changed afterwards, and checked only in the rig, where 8.9 ns an entry became 0.5.
Putting the lists of muons' flags before the pairs had tripled the rows that `balloon`'s standard searches test. They now come just after.
**Each set of new detectors has shown one more wrong guess by the writer,** so expect others.

## Tests

Six planted mistakes were all caught: each end of a class's window, the times in which its causes are sought, a gate that is ignored, a case that is left out, and `min` for `max`.

## What is left

| Gap | Idea |
|---|---|
| Five nodes spend about 3 ms on a search that passes nothing, and as much again on planning a standard one. Both profiles are flat | Send the compiled plan |
| A search that finds no skim costs 20 to 50 times as much. See [room-of-skims.md](room-of-skims.md) | One skim for several rules, so that the wide ones take less room |
| Most of a skim of pairs follows muons | Leave it out where a veto provably covers it |
