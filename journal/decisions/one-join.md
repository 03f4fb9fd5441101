# One window join and one look

## The problem

0.8.0 had ten ways to join and eleven to veto, in two engines. Each had been added for one cliff, and a search that fitted none fell to a floor of 110 ns an entry.
With exact values by column that floor is gone, so the join was written anew, and an old idea was kept only where a measurement showed a cliff without it.

## The design

| Part | Does | Replaces |
|---|---|---|
| `Spans` | One vector pass merges two lists of times, and keeps only the anchors whose window holds an event | Arrays of windows, and two searches in each |
| `Matcher` | One kernel walks the spans, eight events a step: a sphere or a tube to the last bit, equal keys, and the anchor's own rows. It writes matches or counts them. The evaluator takes what is left | Sights, combs, the pair counter, the sure radius |
| Cells | Anchors go into cubes. The same kernel, run from a cube's centre, lists the events near it. The walk then goes over those lists | The grid, tubes and the tree of boxes |
| `Join` | Lists the rarer member, then the other in its windows, and always walks from prompt to delayed event | Pairing by stretches, from either side, in convoys |
| Thinning | A look from one member, through the part of a veto's window that all its pairs share. Without a condition it gives dead time, which is never read | Screens, doubts, dead places |
| `Pager` | A page's end only moves back. Rows may come in any order, and it keeps the first that fill it | Convoys, and the paging of third events |

Rosters are gone. A window of hours reads its neighbours' skims, which are small and stay in the cache. A node of 0.8.0 that asks for a roster gets a retryable error, and lists the events itself.

## What each part gains by itself

The time with that part off, over the time with all of them. Two copies of the engine ran at once on one core, since the machine was at a load of 200 to 300 on 32 cores. Equal runs then differ by up to a fifth.
"Harsh" is 8 million entries of that detector of seed 220816015, with a shower of 3 s. "Modules" and "balloon" are 20 million entries. Every count with a loop was checked.

| Part | Searches | Factor |
|---|---|---|
| Thinning both members where each has over two pairs | Off-time and shifts within the shower | 0.9 to **135** |
| Dead time | Standard on harsh; within the shower | 1.1 to 4.5; 1.0 to 6.3 |
| Trying the layer at hand first | Standard on harsh | 1.0 to 2.9 |
| Starting from the delayed event if it is rarer | Standard on modules; its accidentals | 1.1 to 1.4; 1.3 and 2.3 |
| Cells | An hour of muons within 0.3 m; of tracks within 0.1 m; pairs within 30 min | **21; 7; 12** |
| | The drawn searches of hours, whose windows hold some hundreds | 1.0 |
| Steps of about a millisecond, so that roles share their reads | Modules | 0.8 to 1.1. Kept, since it lets a page end on time |

These were timed before and after the change, so others' work is in them too.

| Change | Searches | Before, after |
|---|---|---|
| Spans in one pass, with ties settled by rows in the same pass | Low threshold on all rows, 3 modules | 316, 186 ms |
| The kernel takes a distance written as squares or their root | 29 million pairs on harsh | 2,193, 806 ms |
| A cut flow counts a crowd by its members' fates | Off-time within the shower | 2,750, 88 ms; 1,790, 45 ms |
| Thinning the leading member where its windows overlap | A shower whose vetoes drop every delayed event | 9.2, 1.8 ms |
| No cells for a look that its first events settle | A near that asks for any event within 6 m and a minute | 264, 66 ms |

## Through a cluster

`bench loops` on 20 million entries, each search asked first. The nodes ran at a load of 180 to 360, where the engine takes up to twice as long as at 60. The loops and 0.8.0 were timed at a lower load.
**The targets of 10 for the standard search, and of 3 loops at most, are missed.**

| Detector | Kind | Median gain on the loop | Gain on 0.8.0 |
|---|---|---|---|
| Balloon | Standard | 3.5 | 1.8 |
| | Bi-Po 214; 212 | 3.4; 13 | 1.1; 0.5 |
| | Accidentals; hours; followers | 1.1; 1.0; 1.2 | 3.5; 14; 1.7 |
| | Singles | 0.4 | 0.35 |
| Modules | Standard, on gadolinium; on hydrogen | 1.6; 2.2 | 1.5; 0.56 |
| | Accidentals; Bi-Po; lithium | 2.1; 1.4; 0.9 | 0.33; 0.27; 0.49 |
| | Singles | 0.5 | 0.38 |

The dearest cost 6.1 and 4.0 loops. Those that lost to 0.8.0 mostly have a role that no skim serves, for which it scanned a sketch in memory. A standard search on modules with `skims=False` took 17 to 30 ns an entry.

## What failed

- **Thinning the leading member always, by what each veto had dropped so far.** The factors were 0.8 to 1.1 on modules. A look costs about what the search for a partner does, so little is won by doing it first.
  In a burst it was skipped just when it was needed, since the shares came from quiet data. It now goes by whether windows overlap, and learns nothing.
- **Dead time from slices** of the veto's own layer, two in each stretch: 0.8 to 1.2, once bursts had short lists of their own. [The patch](../../experiments/join/dead-time-from-slices.patch) may still serve a burst with `skims=False`.
- **Forming every pair of a cut flow.** It seemed cheap at a few nanoseconds a pair. But a count drops a shower's members and a cut flow can't, so it cost up to 260 counts.
- **Steps of 32,768 rows on layer 0.** The reader read ahead for the next step, the page ended, and what it had read was thrown away. Steps now have at least 65,536.

## Options not built

| Option | Why not |
|---|---|
| Keep for each member the first two events that veto it, so that no pair needs a look | It would settle windows that run from one member to the other. After thinning, few pairs were left to gain by it |
| Eight anchors in a vector and one event a step, as 0.8.0's sights had | It spares the spans where nearly every anchor has one. But it needs every column of every anchor, and is a second kernel |
| Keep a long window's events from step to step | Steps are at least four windows long, or a whole segment, so listing them again costs little |

## What is left

| Gap | Cause |
|---|---|
| A pair search whose members no skim holds costs 2 to 6 loops | In the profiles, copying, checking and gathering layer 0 is about half, and the join a tenth to a third |
| A cut flow with shifts through a burst costs up to 300 counts, if a veto by track or distance comes before isolation | Such a veto looks from a time and place that only the pair knows, so every pair is in doubt, at about 60 ns |
| `not distance > r` gets no cells | NaN passes, so failed fits would be on every list |

## Tests

`Crowds.AgreeWithAPlainLoop` holds counts, cut flows and paged rows of drawn searches through a burst against a loop that shares no code with the pipeline. `kernels_test.cc` checks the walk and the cells on every instruction set, with wild values.
