# Pairs of two common members

**Problem.** Searches with low thresholds cost [3 to 22 times what they did in 0.8.0](../measurements/drawn-detectors-timed.md), and 3 to 6 loops. They had not been profiled.

**Outcome.** On five new detectors they now gain 4.0 on the loop in the median, where they gained 0.47. **The worst gains 0.36, and Bi-Po gains 1.6 and 0.47, so those targets are missed.**
The gain comes from a skim. Every change to the join itself gained a sixth at most.

Unless it says otherwise, a figure is from [the rig](../../experiments/standard/README.md), on one run of 4 million entries for each of 13 to 15 detectors, with four to eight searches of each kind.
The machine's load was 60 to 200. Two runs of one program differed by half, so changes to the engine were switched on and off in turn within one process. The drawn detectors' counts were checked against the loop's.

## The roofline

| Share of a search on all rows, in six profiles | |
|---|---|
| The kernel's copy and its search for pages | 9 to 60% |
| Picking scattered values | 4 to 25% |
| `energy**p`, where a search has it | 26 to 58% |
| Finding spans and walking them | Under 10% |

A search reads 24 to 32 bytes an entry where there are positions. That took 5 to 8 ns, and the whole loop takes 4 to 10, since its columns are in memory and it tests only one of them on every row.
**So no join on layer 0 can be twice as quick as the loop.** A resident code that only excludes would not be either: it leaves 1 to 3% of the rows, which is some in every tile, and so the same bytes.
Only a copy of those rows side by side spares them, and that is a skim.

## The near pairs

An analyst with no threshold must ask for a short distance, or chance pairs drown the real ones. These are the percentages of rows that have a neighbour within 3 ms:

| Detector | Within 375 mm | 630 mm | 1,350 mm |
|---|---|---|---|
| 370371; 43535 | 0.3 | 1.0; 0.8 | 7.2; 3.0 |
| 14111, where 5.5% of the fits fail to the origin | 2.4 | 4.2 | 18 |
| 765139, with 8.5% of those and 42 Hz of radon | 12 | 13 | 15 |

Each segment now keeps all pairs within 3 ms, whatever their size, as far apart as gives 0.025 chance pairs for each row. Without positions it goes by the key, and the time is what gives way.
The skim of pairs within 8 us now narrows its distance where it used to vanish. [An earlier try](room-of-skims.md#what-failed) allowed only 375 mm, for three reasons:

- It counted real pairs, and failed fits in one place, against the distance. Neither grows with it.
- NaN counted as close if few **large** events lacked a position. On 43535 an eighth of the small ones do. Each rule now goes by its own levels.
- A skim also held the rows between a pair's members. Here those were two fifths of it. With `around` = -1 it has the members alone.

### Who pays for its room

Each row is the cost of the searches by that of the build before, as a geometric mean.

| Option | Low threshold | What it cost |
|---|---|---|
| Always from the pairs' room, with twice the chance pairs | 0.18 | On 765139 it took that whole room, and standard searches cost 7 times as much |
| From the lists' room | 0.11 | `balloon` and `modules` lost a list: accidentals cost 1.6 to 2 times as much |
| Only what the lists leave | 0.27 | Nothing, but five detectors of twelve got none, or not enough |
| Always beside the room | 0.14 | 1.2 to 5.7 bytes an entry, and the standard columns' budget of 48 |
| From the pairs' room if it is under a third of that, and else what is left | 0.15 | Nothing. **On a new seed two detectors of six got none,** and gained 0.24 and 0.51 on the loop |
| **The same, but else beside the room; and members alone** | 0.41 of the last row, by rows and bytes | 2.7 to 3.9 bytes on four detectors of fifteen. `balloon` is one, and its searches don't use it |

Rows without positions are narrow, so their skims may now have 0.75 of the rows. On 73061 and 9104 low thresholds then cost a third as much, for 1.4 to 2.7 bytes.

Members alone in **every** skim without surroundings made those look cheaper than the ones that serve an isolation veto, and a test's standard search read all rows for that veto. So it is only for pairs of any size.
The same test showed an older fault. The writer credits the skim that it guesses is the shortest, and that one is read ahead, but a search took the one that really is. It now prefers one up to a quarter longer, if that has over twice the use.

## The join

| Change | Cost by that without | |
|---|---|---|
| The walk takes float32 as it is stored, and skips far events 16 at a time | 0.97 to 0.99; 0.84 for low thresholds in one burst, and 1.0 in another | Kept |
| [No lists of members](../../experiments/join/neighbours.patch): each prompt meets the next eight entries of its block where they lie, and dear cuts wait for a partner | Dense 0.86; low thresholds 1.03; Bi-Po 1.08; within 10 us 1.37 | Not kept: a second join of 250 lines |
| Steps of 0.4 ms and 16,384 rows | 0.84 to 0.90 in bursts; off-time up to 1.14 | Not kept |
| Vector gathers for picks | 1.00 | They wait for memory |

**A wrong guess** was that the loop wins by its join, and that meeting neighbours in place would gain three times. It took 10 ns a prompt in place of the expected 3, and reads as many bytes.
Late tests for the second member were not built. A member costs about 40 ns to pair, so by arithmetic no part of a cut is worth putting off unless it drops almost nothing.

## Whole nodes

`3fa66e90` and `969b4ada` ran in turn, three times, on a seed that was drawn after the last change. **Other changes to skims, reading and thinning lie between the two.** 0.8.0 did not run. On other detectors it gained 1.7 for low thresholds, and 1.4 for Bi-Po.

```sh
./dev bench detectors --seed 757182664 --draw 5 --entries 2e7 --nodes 5 --cores 4 --searches 4 \
  --rows standard low-threshold bi-po --baseline OLD
```

Each cell has the gain on the better loop in the three runs, before and then after. Every search was asked once, and no answer was wrong.

| Detector | Low threshold | Bi-Po | Standard | Bytes an entry |
|---|---|---|---|---|
| 681965: modules, 89 Hz of radon | 0.21, 0.17, 0.17 → 0.47, 0.32, 0.36 | 0.52, 0.45, 0.49 → 0.52, 0.42, 0.47 | 0.56, 0.51, 0.52 → 0.76, 0.70, 0.75 | 20.3 → 22.8 |
| 200850: radon and hot spots | 0.25, 0.21, 0.22 → 1.8, 1.9, 2.3 | 0.21, 0.16, 0.15 → 0.99, 0.92, 0.96 | 2.4, 1.7, 1.4 → 1.8, 1.7, 1.5 | 49.9 → 49.8 |
| 798435 | 0.82, 1.8, 1.8 → 4.1, 4.9, 4.0 | 1.2, 1.3, 1.4 → 1.9, 1.7, 1.6 | 2.6, 3.9, 4.1 → 4.6, 5.4, 5.0 | 39.2 → 38.5 |
| 366473 | 0.47, 0.44, 0.47 → 4.3, 8.1, 5.5 | 4.4, 3.4, 3.5 → 3.5, 3.2, 1.9 | 3.5, 2.9, 3.0 → 3.3, 3.8, 3.3 | 47.3 → 48.0 |
| 833875 | 0.65, 0.64, 0.65 → 3.9, 4.1, 3.9 | 2.4, 2.2, 1.9 → 1.6, 1.7, 1.6 | 4.0, 4.0, 3.6 → 3.1, 4.6, 3.9 | 49.4 → 49.9 |

Bi-Po became dearer on the last two, by 1.1 to 1.8 times. The cause was not found. A load took 0.8 to 1.3 times the CPU, and 1.1 in the median.

## What is left

| Gap | Cause |
|---|---|
| A dirty detector without positions gains under 1 | On 73061, the near pairs are 12% of the rows, and a veto on outer muons reads a tile for each pair. 681965 was not profiled |
| A search through a burst gains 0.6 to 2.3 | No skim of pairs can be short there. A quarter is waiting for memory, and up to another is `energy**p` on rows that have passed its screens |
| Windows of 8 to 10 us at any distance, and low thresholds beyond 1.5 ms on the dirtiest detectors | They lie just outside the skims, and cost 2 to 4 loops |
