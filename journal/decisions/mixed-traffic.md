# What the analysts' mix costs

**Problem.** Five mixed searches a second [broke 499 machines](../measurements/where-the-time-goes.md). They allow a mean of well under 200 ms of each node.

## The table

[The rig](../../experiments/standard/README.md) searched two runs of `harsh` with one shower, and timed the shower apart. A node has 23 times those calm rows, and 2.7 showers.
These are counts of the whole history, with the data in memory and 10 bytes of cache an entry. The machine was busy, and one binary's time varied by a third.

| Kind | Share | Searches | Calm ms | Showers' ms | Share times cost |
|---|---|---|---|---|---|
| Shifts | 5% | 16 | 2,900 | 19 | **146** |
| Off-time | 5% | 16 | 2,500 | 18 | **126** |
| Standard | 50% | 30 | 40 | 39 | 40 |
| Bi-Po | 9% | 10 | 50 | 61 | 10 |
| Low threshold | 3% | 6 | 57 | 138 | 6 |
| Li-9; followers; singles | 16% | 20 | 24; 11; 13 | 33; 1; 4 | 3 |

Picks and searches of one run were not timed.

**The roofline of accidentals** is reading each prompt's time, size and place, since any prompt may lie near one of the twenty delayed events in its window.
For 55% of these searches a list of 17% of the rows has the prompts: 5 bytes an entry. The others have a threshold below that list's, and read 20 bytes of all rows.
At the 2.4 GB/s of a checked read that is 0.9 s of a node in the mean, and 45 ms of the mix for each of the two kinds. The join's own limit is a tenth of that.

## What each change gained

Two binaries ran at once on one core, and every count agreed. Each figure is the time with the change over the time without it.

| Change | Why | Cost |
|---|---|---|
| `distance + dt * k <= d` gets its sphere | Its radius was proved without the window, and came to 10^15 mm. So every pair in the window was formed. 15% of the standard and shifted searches are so worded | With the next, shifts: 0.76 on `harsh`, 0.68 on 765139, 0.35 on 14111 |
| The walk starts from the delayed event, where prompts are twice as many | Each prompt cost 70 ns in spans, lists and a short walk, though one in ten has a close partner | Off-time: 0.91, 0.87 |
| Its pairs go straight to the judge | At first it only left out members, and the usual walk found the pairs again | 0.92 to 0.98; the dearest showers 0.84 to 0.96 |
| Prompts come 16,384 at a time, if the delayed events were listed first | At 131,072 their lists left the core's cache between passes | Standard searches' showers 0.73; the dearest 0.62 |
| No whole chunk is read that the cache would refuse | Each page read it again, and that second use then evicted others | Accidentals: 0.85 with 7 bytes of cache an entry, 0.83 to 0.99 with 4, 0.77 to 0.89 with 2, and level with 10. With 4 they read 11 bytes for 16 |
| A long skim of pairs with little use comes last | For cuts that pass NaN, one had 12% of the rows, and put out the longest list | It undid a rise of 1.4 |

A run of 29,300 s, as at full size, had lacked the longest list in about one segment of five. Twelve off-time searches of it, asked once, went from 10.7 to 8.1 ns an entry. That has all the day's changes.

## Whole nodes

`./dev bench detectors --seed 993529842 --burst 10 --nodes 5 --cores 4 --rows standard off-time shifts --baseline FOLDER`, with `--detectors harsh --entries 1.6e7 --searches 5`, and then `--draw 3 --entries 1.2e7 --searches 4`.
The seed was new. Each search was asked once and checked. **This is one run, at a load of 95 to 140,** and the baseline is the day's first build, so the changes to reading and to skims are in it too.

| Gain on the better loop: before; after | Standard | Off-time | Shifts |
|---|---|---|---|
| `harsh` | 3.1; 4.0 | 0.29; 0.44 | 0.20; 0.38 |
| 371199 | 0.36; 0.47 | 0.58; 0.74 | 1.1; 1.3 |
| 140489 | 1.8; **1.5** | 0.49; 0.58 | 0.55; 0.65 |
| 238524 | 0.31; 0.31 | 0.28; 0.30 | 0.26; 0.39 |

**The targets of 2 and 1 are missed.**

## What failed

| Tried | Outcome |
|---|---|
| [A longer list](../../experiments/standard/longer-list.patch), from 0.52 or 0.41 MeV | It looked like the largest lever, and gained 5 to 15% for 3 to 6 bytes of disk an entry. It does not fit the cache, and the searches that had a list now read a longer one |
| Thinning only by price where windows overlap | Off-time on 14111 cost 1.2 times as much, since isolation's yield is in pairs. A member with a pair each is now thinned regardless |
| Not thinning there at all otherwise | Level on five detectors, but **three times as dear** on 394725. With captures at 8 MeV the delayed events are muons' neutrons, and a veto leaves so few that most prompts need not be read |
| Steps of 2.5 or 5 ms; pages of 30 ms; thinning crowds at one pair each | 0.94 to 1.06 |
| A look's anchors in groups of 8,000 | A fifth off one search, and nothing in the mean |

## Live time

On `harsh` a count took 1 ms and its live time 105, of which the alarm's census had 70: it read every prompt, to find their mean gap and their longest.
But the mean matters only where some gap is over `longest_gap`, and any of the events can show that none is. So a node now offers those in the shortest list by size that leaves no such gap.
The gateway keeps the cuts that this proves steady, and takes a whole census of the others. A node that knows nothing of it gives all events, which serve as well.

| The census of seven searches, mean ms | Before | After |
|---|---|---|
| A `longest_gap` of 10 s | 70 | 26 |
| 2 s | 61 | 55 |

A rare veto costs a second census, of a short list. **Five counts stay out of reach:** exact dead time reads each event of an isolation veto, and 100,000 probes take about 15 ms. `src/live_time` grew by 40 lines.

## What is left

**Five mixed searches a second are still out of reach.** On 499 machines an off-time count read 3.5 to 3.9 GB from each disk and took 5 to 6 s of each node, before and after the first of these changes. Over half of the rig's time is now reading too.

| Gap | Idea |
|---|---|
| Nearly half of them read all rows | Lists of bands that a scan merges: 6 bytes an entry in place of 11, for 3 on disk |
| Each reads the same prompts again | One pass for those that run together |
| A shower that isolation drops takes about 1 ms, which is the target. One without it takes 12 to 55 ms | Walk from each of a veto's few events through the members |
