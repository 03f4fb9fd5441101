# Testing the rules for files, times and events

The rules of [units](../decisions/units-by-rule.md), [saved times](../decisions/saved-time.md) and [clocks](../bugs/w20-fast-clock.md) were tried with about 150 hand-made calls on five nodes:
CSV, HDF5, ROOT and Parquet files, frames, good-run lists, tables, scopes and joined results. They were aimed at weak places in the code, so this is no rate of faults.
None lost data or gave an event another's record.

| Found | Cause | Now |
|---|---|---|
| `time = t0 + t` shrank an hour to 3.6 us | A bare date counted as nanoseconds, but not as a time when something was added | It does, unless the sum is scaled. `sec * 1e9 + nsec` states its units by its factors, and passes |
| `time = time * 1 ns` on early timestamps or durations was refused, with the advice to give it. 0.6.2 asked for that step | Its power of time was 2 | Any power from 1 up has a unit |
| `saved_time = t * 1 s` was refused for decimals, floats, `2.5 ns` and `62.5 MHz` | It came out as a float | It is computed as `time` is |
| `1.7672256001234568e+18` in a CSV file passed, and the same float in Parquet did not | Text counted as exact | A number with an exponent is a float64, unless it has digits that none has. A wrong verdict can only refuse |
| Under `run remark`, `4100 - 4102`, `4100 to 4102` and `4100, 4102` gave run 4100 alone | All after the first space was the remark | A range is read first. A remark that spills over may name no run, as for a title |
| `Seconds Since`, `after` and `from` in HDF5 loaded into 1970 | Only ` since ` was read | All the spellings of UDUNITS are |
| `# EdepKeV` passed. For `kilo-eV` the advice was `1 eV`, and for `micro-seconds` `1 s` | Words were split in the wrong places | Mended |

## A shuffled run

Each sort buffer read the whole saved version. Scattered rows are now stored with their saved times, and inherit after the merge.
Inheriting for each piece that the merge emits would have been simpler, but a reversed file makes those pieces tiny.

| Events, in buffers of 125,000 | Bytes read for each, before | After | Seconds on a busy machine, before | After |
|---|---|---|---|---|
| 1 million | 198 | 73 | 1.6 | 0.9 |
| 4 million | 716 | 94 | 17.4 | 4.1 |

The first test had buffers of 500 rows. From 8 to 32 of them, the bytes went from 1,086 to 4,462 before, and still from 360 to 885 after, probably since the merge then reads 16 rows at a time. It now has larger ones.

## Clocks

With no earlier writer, a client that is ahead may be fast, or right among slow nodes. Refusing it mended H2, but stopped a right detector, which 0.6.2 promised not to do.
The bytes are the same, and the costs are not: a load can be repeated, while a detector's events can't wait. So the load is refused and the live writer believed, who then vouches for loads too.
A fast first detector and a right first load remain, as tests that are expected to fail.

## The client of 0.6.2

Of 185 of its own tests of the manual, loads, appends and reprocessing, 150 passed against the new server, before these fixes. The other 35 met refusals that have an upgrade step, or a reworded one:
28 of saved times or ties, five of bare times before 2002, and two of float times.

## Starts, steps and printed floats

- **A group's `start_time`** is as often that of a run whose times are absolute. Telling by the values would be a guess, so a step that makes `time` must add it, or `0 s`. Without a step, bare times that are no dates are refused anyway.
- **A power or a function** forgot that its operand was a float32. It is now computed again with each operand one step further, which needs no table of derivatives.
- **`dt / 1 ps <= 500`** passed. Constant factors now move to the limit's side before it is judged. `dt / 1 ps - 500 <= 0` still passed, so each limit and bin is now worked back through sums, powers and logarithms too (`expr/fine_times`).
- **Printed floats have no fix.** `1700000000.1234567` is both a float's print and the exact time of a 10 MHz clock. `1.70001e+09` is both 1700012345 by `%g` and the shortest exact print of 1700010000.
  Any verdict on those bytes falls on the sound file too, and counting digits over many rows would be a guess. The manual states the limit, and a test makes both pairs of files.

## Left open

A dry run stored nothing to merge, so it stayed quadratic. It now stores the scattered rows, which are reclaimed with the rest of an unpublished load.

These do as they are told, and were left: a list titled `Bad runs`, or a remark `BAD`; a duration times `1 us`, which scales its nanoseconds;
`20260101` or an MJD as the start of `times`; a time copied from an `event` that was made from floats. A unit in Parquet's metadata is not read, which the manual now says.
