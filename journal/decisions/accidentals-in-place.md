# Accidentals: meeting the prompts where they lie

*This was written for [the patches that followed 0.7.0](../../experiments/after-0.7.0/README.md), which are not applied.*

## The problem

Off-time windows cost about twice the loop, hours three times, and singles nearly twice. Profiles on four new detectors (seed 851628745) showed three causes.

| Kind | The engine alone, asked again: gain on the loop | Where a cluster's time goes |
|---|---|---|
| Off-time, shifts | 1.3 to 1.9 | Nine tenths of the engine's is in the coarse pass. Making candidates takes 40 to 80% |
| Hours | 2.1 to 3.4, and 0.7 to 1.1 the first time | First reads: a unit of 2 kB for each prompt, and the whole sketch |
| Singles | 12 and 21, and 3 to 4 the first time | Plans, calls and first reads of lists |

The loops were timed on a busy machine, which flatters these gains. They only show what is not the trouble.

A long window went by lists: each prompt got its entry, its times and three codes copied, though most have no delayed event near them. The roofline is the sketch's 7 bytes a row, about 0.4 ns.

## The design

Only the delayed events are listed. Each finds its window among the prompts' ticks, and meets 64 rows at a time in the layer's own codes, under the prompts' mask.
Each chunk takes this way if its counts say so: 50 cycles to list a prompt, against 45 to locate a window and 12 for each word in it. With too many candidates it falls back to lists, which can thin the members.

## What each step gained

Nanoseconds a row by `experiments/index/engine_bench`, on 8 million rows, as the mean of eight searches asked again. The machine's load was 100 to 330.
Runs on different cores differed by a quarter, so **the builds of one comparison shared one core**. Then they agree to about a twentieth. Each cell is off-time; shifts.

| | `harsh` | 58206: captures at 8 MeV | 202721: at 0.55 MeV | 302655: modules |
|---|---|---|---|---|
| Before | 5.10; 3.35 | 1.56; 1.41 | 5.92; 4.25 | 5.80; 7.33 |
| Dead times take an even stretch as one crowd | 5.18; 3.38 | 1.38; 1.37 | 5.66; 4.15 | 5.97; 7.22 |
| And in place, at 30 cycles a prompt | 5.03; 3.27 | 0.92; 0.77 | 5.86; 4.11 | 3.93; 2.96 |
| At 60 | 5.03; 3.39 | 0.94; 0.73 | 5.91; 3.96 | 3.59; 2.98 |
| At 200 | 5.30; 3.35 | 0.92; 0.77 | 5.61; 4.94 | 3.62; 2.94 |
| Another run: at 50 | 8.94; 5.47 | 1.57; 1.16 | 4.88; 5.70 | 5.81; 4.34 |
| That without the one crowd | 9.43; 5.77 | 1.92; 1.22 | 5.44; 5.77 | 5.99; 4.46 |
| Another, with AVX2: before | | 2.69; 1.81 | | 8.55; 8.22 |
| After | | 1.61; 1.02 | | 5.90; 4.12 |

So it gains 1.5 to 2.5 times with modules or rare captures, and **nothing on `harsh`**, where half the time is the vetoes of each pair.

## Through a cluster

`./dev bench detectors --seed 279547936 --entries 2.5e7 --cores 4 --searches 4`, once, on a seed drawn afterwards, at a load of about 130. Each cell is the nodes' CPU in ms before and after, and then the gain on the loop after.
"After" also has [cheaper plans](fixed-costs.md#planning-after-070) and the others' work on first reads. Every answer was right. **Every target is missed.**

| Detector | Off-time | Shifts | Hours | Singles |
|---|---|---|---|---|
| 823709: modules | 143, 85: 1.24 | 138, 61: 1.97 | | 53, 48: 0.30 |
| 821897: 2.2 MeV | 1,117, 1,056: 0.50 | 432, 373: 0.74 | 547, 538: 0.30 | 77, 92: 0.24 |
| 11330: 0.55 MeV | 902, 1,063: 0.22 | 511, 507: 0.52 | 554, 530: 0.32 | 77, 86: 0.22 |
| 556140: 0.55 MeV | 474, 534: 0.53 | 373, 351: 0.43 | 658, 673: 0.21 | 148, 140: 0.31 |

Off-time rose on the last two. The engine alone, on one core with and without this design, does not show that: 12.8 to 12.3 ns and 4.31 to 3.94, and for shifts 6.40 to 5.03 and 4.01 to 2.60.

## Wrong guesses

- **That `crowded_times` was dear by its branches.** It had up to 15% of a profile, and replacing it gained almost nothing. It is the first to touch the ticks, so the wait for memory seems only to have moved. It pays once no list touches them either.
- **That a class by distance read its columns one at a time.** Asking for them with the member's first read spared no read, since kept rows have them. The patch is `experiments/index/columns-of-classes.patch`.
- **That dead places would thin accidentals as they do showers.** One more call in `Pairing::add` changed no figure by over 2%.
- **That the new test reached the new path.** Its pauses of hours made the mean rate so low that the search went by neighbours, and a planted bug passed. With short pauses, a span that is one entry short at either end fails.

## What is left

| Gap | Idea |
|---|---|
| With 10 bytes of cache an entry, one detector's searches read 110 to 140 MB of sketches again each time | Keep a fixed part of what does not fit |
| Hours read 4 to 10 bytes a row for under 1% of the rows | Exact positions as a stored column of their own |
| Each pair takes every veto's look | For a rare veto, look only beside its events, as the exact engine does |
