# Units and the precision of times, by rule

## The problem

0.6.2 guessed in three places, and each guess had given a wrong answer.

- It parsed a CSV file's comments to see whether a unit was that of a column. After three rounds of word lists (bug-units-in-words.md, bug-comment-unit-after-in.md,
  bug-stated-units-still-ignored.md), `# pulse heights in keV` still loaded as MeV, and `# Energy (in keV) of the source: 662` could be loaded only after an edit.
- A time had "a unit" if any term of its step had one. So `1700000000 s + t` shrank an hour to 3.6 us, while a renamed column of dates from 1987 was refused.
  Bare ticks were refused only in a load, only if the client asked, and only in a dataset's first run (time-units.md).
- Float times lost up to 128 s with a warning, and in an append with none.

## Comments

| Option | |
|---|---|
| More grammar | Each round met a sentence that the last had not |
| Ignore comments | A file that says keV loads a thousand times too high |
| Any word that is a foreign unit puts its kind in doubt (chosen) | No sentence can mislead it. It knows units only by a list, so `# in barleycorns` passes |

The price is false alarms, down to the M of a name or the word "us". Stating a position's unit takes three `--set`, and a table's edges had no option at all,
so there is one that settles any harmless comment: `standard_units`. A comment counts wherever it stands; those below the first row were not read before.
A commented row with a cell for each column is still read by position, since that catches units that are on no list, such as `a.u.`.

## Times

The node follows each column's power of time through the steps, from timestamps and from constants. A bare number counts as nanoseconds only if it is then a date since 2002.
That holds for a whole `time`, and for each term that is added to a time, so `time + 5 ns` needs no more words, while `1700000000 s + time` does.

| Dropped | Why |
|---|---|
| A dataset with an early run is not asked again | Its second file of ticks then loaded as nanoseconds. With dates of 1987 allowed, one such run would have ended all checks |
| The tests of a run's length and rate | Every bare time before 2002 is refused, so they only chose the message |
| `expect_dates` | A plain client was not checked unless it asked. The node now knows which columns were timestamps |

Having the client name its timestamps would have spared a field in `Batch`, but plain Flight would then miss `stamp + t`.

A float's step could have been accepted inside the expression, as by `// 1 us`, which needs no new key. But that changes the stored times, so a resumed run would differ from
its earlier batches. Hence `time_step`. It is checked after the last batch, so that the figure in the message holds for the whole upload. `%`, `//`, `abs`, `min` and `max`
forgot their operands' step (`t % 1` of Unix seconds claimed 5e-8 ns), and now pass it on.

An HDF5 array's origin is not added unasked, because a step that adds it already would count it twice. The steps must hold that very constant, or `0 s`.

## What no rule can tell

The first two were [narrowed later](../measurements/testing-the-rules.md).

- A sum without any unit, as `1700000000000000000 + t`, is the same as integers that were computed outside.
- Floats that were printed as decimal text are taken as exact.
- A text file that was cut inside its last number has the bytes of a finished file. Refusing all that lack a last line end would refuse what many editors save,
  and still miss a cut at a line's end.
- A word beside a run may be a remark or a verdict, so it is passed over only under a heading such as `remark`.

## Files as people save them

190 variants of an event file, a table and three good-run lists gave two silent misreads, both in tables. A key that was saved as `1.0` was left out, so one module's values served all.
And a file that had lost its values gave its `module` in their place. A column that events have is now a key unless it has fractions.
