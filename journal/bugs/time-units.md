# Unix seconds in a column of nanoseconds

## The problem

`time` is an integer of nanoseconds. Unix seconds, milliseconds or microseconds are integers too, and loaded without a word.
The run landed in January 1970, every window then held a thousand to a billion times too many events, and a run can't be
deleted. But a simulation may well count nanoseconds from 0, and it lands in the same month.

## What tells them apart

Read as nanoseconds, the dates from 2002 to 2027 fall in three narrow stretches: 1.0 to 1.8 s, 17 to 30 min, and 12 to 21 days.
A simulation passes through them, but starts before them. Unix times also come out too dense, and a run of them is tiny beside
its distance from 0: a day is a twenty-thousandth of it.

Each rule was applied to two made-up sets of runs, with rates from 1 mHz to 100 kHz and at least ten events:

- 480,000 pieces of simulations: each of the first 10,000 runs, of 10 ms to a day, as if it alone went into an empty dataset.
- 171 runs for each wrong unit, of a minute to a year, that end in 2010, 2020 or 2027.

| Refuse a run that | Pieces refused | Missed: s | ms | µs |
|---|---|---|---|---|
| lies before 1971 | 383,348 | 0 | 0 | 0 |
| lies wholly in one stretch | 15,757 | 0 | 0 | 0 |
| and exceeds 1 MHz | 0 | 12 | 66 | 129 |
| and, as dates, spans at most 31 days | 13,143 | 27 | 27 | 27 |
| and does either (chosen) | 13,143 | 3 | 12 | 21 |
| the same with 100 kHz | 13,149 | 0 | 9 | 18 |

The rate alone was the first guess, and refuses nothing wrongly. But it misses microseconds from any detector below 1 kHz.
The chosen rule misses only runs of a year with few events. Over each simulation's first 1,000 runs it refuses no piece, where
100 kHz, the rate of a calibration source, refuses 6.

The pieces that it does refuse lie over 300 of their own lengths from 0, and such a piece seldom comes alone. So nothing is refused
if the dataset has a run from before 1971, or the upload has one outside the stretches. **A simulation that is loaded from its
start is then never refused.** A dataset that an earlier release filled keeps taking the same kind of files.

The stretches begin in 2002 because 10^9 s was in September 2001, and made-up times like to start at 10^9, 10^12 or 10^15.

## Saying that it is meant

| Option | |
|---|---|
| A flag, like `--future` | A new key in the protocol, the client and the command, which released clients can't send. |
| A unit in `--set` (chosen) | `time = time * 1 ns` works in every client, and stands beside the cure in the message. Any other step with a unit, such as `ticks * 2.5 ns`, is never in doubt. |

The first events of a live run are checked too, with the span from the run's start to `until`. A run that starts in a
stretch and ends after 2002 mixes two units. A `since` in seconds did that, and gave the run 55 years of live time.

## Clock ticks

Nothing in the numbers tells ticks, or seconds since a run's start, from a simulation. Until 0.5.0 they loaded as nanoseconds.
The only cure is to ask, and the question is whom.

| Ask for a unit, if times lie before 2002 | |
|---|---|
| Of nobody | A digitiser's 4 ns ticks make every window four times too wide, without a word. |
| Of every load | Breaks each program that builds a table for Corrow and counts from 0, as the manual allowed. |
| Of ROOT, HDF5 and CSV files (chosen) | These are what instruments write, before anyone has read our manual. A dataset is asked once. |

So ticks still pass if a program copies them unchanged into the `time` of a table, or of a Parquet or Arrow file.

## The rules in 0.5.0, moved from the manual

Unix seconds, milliseconds or microseconds would pass for nanoseconds of January 1970. So a run is refused if all its times,
read in one of those units, lie between 2002 and tomorrow, and either span at most 31 days or, as nanoseconds, come at over
1 MHz. So is a run that starts at such a time and ends in nanoseconds, as from a `since` in seconds.
The live run's first events are checked in the same way. The message names the step that mends it, such as
`--set 'time = time * 1 s'`.

Clock ticks can't be told from a simulation's nanoseconds. So in ROOT, HDF5 and CSV files, which instruments write, a dataset's
first times from before 2002 must state their unit. Parquet, Arrow and tables in Python may count from 0 as they are. The checks are skipped if:

- `--set` gives `time` a unit. `'time = time * 1 ns'` says that nanoseconds are meant.
- The dataset already has a run from before 1971, or, for Unix times, the upload has one whose times are no such dates.
