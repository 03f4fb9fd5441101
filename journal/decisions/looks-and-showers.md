# Looks in batches, and what a shower costs

**Problem.** With the index, a standard search on `harsh` spends over half its time in one shower: a million rows in 10 s. At 95 billion entries each node has one or two, so they set the p99.
On dirty detectors the rest goes to pairing, and to vetoes at 100 to 1,000 ns a pair. Every profile was flat, so timers were put around each step.

## Method

`experiments/index`, on 30 million rows of each detector of seed 220816015, with eight standard searches. "Shower" is one shower of `harsh` alone, with 300. Every count was checked.
The machine was at a load of 50 to 100, and one binary's time varied twofold. Running two binaries at once on one core brings their ratio to within about 5%, so only ratios are given.

## What each part gains by itself

The time with that part turned off, over the time with all of them.

| Part | Shower | harsh | 687414 | 816275 | 96363 |
|---|---|---|---|---|---|
| Dead time is taken out of crowds | 3.6 | 8.4 | **0.79** | 2.7 | |
| It takes only two vetoing events for each of its lengths | 1.30 | 3.3 | 1.00 | 0.99 | |
| Crowds are paired where they lie, from the rarer member | 0.96 | 0.99 | 1.00 | 1.02 | 2.0 |
| Few anchors look at a window's entries where they lie | 0.96 | 1.08 | 1.05 | 1.02 | |

Dead time was there before, but came after the members' cuts, leapt one event at a time, and gave up on any cut with a formula. It now comes first, and judges its events in a batch.
With an isolation veto, the median search of a shower went from about 9 ms to 1.8.

All of it together, with vectors for spheres and for finding a time among ticks, gained 1.2 to 1.4 times on most detectors. A finer ladder of spans then let a skim serve more searches:
on 146273, the rows tested fell from 0.36 to 0.08 of all.

## Wrong guesses

- **Looking in place would be four times quicker than listing.** It was no quicker. A look still has some ten passes of 10 to 60 instructions each, and counting them with Callgrind found no pass over a seventh of the whole.
  Its worth is that formulas now get their cases in batches.
- **Pairing crowds in place would be three times quicker.** It was level on the first four detectors, and was deleted. A fifth, whose delayed events are 1.4% of a burst, then took twice as long, so it came back.
- **Dead time always pays if it takes out more entries than it lists events.** With muons at 155 Hz, each page tried ten dead times several times before it backed off. Now the events are estimated first, which gained 1.2 and 1.4 on the two detectors in modules.
  The same estimate, applied to a skim of pairs, lost 30% on `harsh`, since it takes a skim's share of muons for the segment's.
- **Falling back on the sketch is the cliff.** Bi-Po and low thresholds do so on half of the detectors. But [giving pairs the room of the longest list](../../experiments/index/more-room-for-pairs.patch) changed 30 such figures by 0.90 to 1.38, and their median by nothing.
  A box that holds such a search has a tenth of the rows, and its pairs are mostly results, which cost the same either way.

## Dead places

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

On real machines, six of the eight dearest searches had a veto near a neutron, over a second or so. It drops nearly all of a shower's pairs, but each was formed and then looked around.
Now a few of the vetoing events are held against the crowd, 64 entries at a time, and take out those that surely lie within the radius.

Two binaries ran at once on one core, with 200 new standard searches of one shower. Every count agreed.

| | The mean of all, ns a row | The searches that gain most |
|---|---|---|
| Of prompts | 9.6 -> 8.7 | 52 -> 18; 44 -> 14; 62 -> 29 |
| And of delayed events, against none, on a busier machine | 12.0 -> 9.8 | Those with a veto around the delayed event alone: 45 -> 26; 34 -> 26 |

A few cheap searches took up to 1.8 times as long, which is also about the noise of a single search there. The dearest of all have no such veto, and gain nothing. Tubes around tracks were not tried, since they leave most of a shower alive.

## What is left

A quarter of the standard searches have no isolation veto, and find up to 640,000 pairs in one shower. They take 85% of its time, at about 300 ns a result. Most of that is a long row of short passes, and the pairs within two steps of the grid from the radius, which need exact values.
The ideas not tried are to judge isolation by lags, 64 entries at a time, and a second byte of position for bursts.

## Tests

`Showers.ChangeNoAnswer` and the older property tests caught nine of ten planted bugs. The tenth lets a look in place pass the watermark, which no window of a search reaches.
Those of dead places caught five of eight. One that passed changes nothing that a search can ask. The other two each drop one of two guards for positions off the grid, even after the test got such positions.
