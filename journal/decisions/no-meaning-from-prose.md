# No meaning from prose

## The problem

K15 to K20 were all one mistake: the client worked out what a file's words meant, and what the user's factors were meant for.
`c * 0.025 ns` passed for a weight, `time_unit = "GPS seconds"` was read only for a column called `time`, `# units: -,ns,keV` fitted no place,
`# failed disk all data lost` looked like a remark on a part, and `Myonen` was no English plural.
Earlier fixes had each added a finer guess (units-by-rule.md, bug-units-of-whole-tables.md), and each had a strict xfail behind it. The code peeked at first values,
compared factors with "a tenfold of a conversion", and had word lists for bad parts and mended faults.

## The choice

Three rules, none of which looks at values or at grammar:

1. A column's own unit must stand right beside it in a step.
2. A unit or a clock that stands anywhere else asks for a declaration.
3. A list is its runs. Any later remark asks for consent.

## Options for the alarm's words

| Option | Why not, or why |
|---|---|
| Every spelling counts everywhere, as in 0.8.0 | "second pass", "24 hours", "min bias" and "contact us" refuse a sound file |
| Short words count only in brackets, after `in` or in a list | Context again. `LENGTH M` and `# s MeV m m m` pass silently |
| **Everyday words for long times don't count in a load** | Chosen. The cluster refuses a bare time before 2002, and a count of µs or longer units can't reach 10^18. So nothing is lost. Tables have no such check, so there they count |

`m` has no such backstop, so it counts in either case. Only form exempts it: `I'm`, `p.m.`, `%m`, and an initial before a name.

A step with any unit settles the alarm, because `# Cs-137, 662 keV` above a column in MeV is common. 0.8.0 refused `* 1 MeV` below `# energies in keV`, by reading the sentence.
That is now a warning, given when no step uses a unit that the file names.

## Options for steps

Checking the total factor can't tell a gain from a tick (K15), and 0.8.0's 146 lines of thresholds show where that leads. Checking the text for `name * 1 UNIT` passes `k / t * 1 us`.
So the expression is still parsed, but all that is kept of a column is the quantity next to it, and whether anything scaled it first.
Advice gives a whole step only where the user's did nothing but convert. Rewriting `edep / 980` needs to know whether 980 was a conversion.

## Options for GPS

A named constant can't take off a lead that depends on the date. A function in the cluster would need a new level, and a table in C++.
The client instead writes `time = gps(X)` as two steps: add the epoch, then subtract a tree of `where` over the 27 leaps. The second compares integers, so it is exact.
TAI has two epochs in use, twelve years apart, so there is no plain `tai`.

## Run lists

Passing over titles would drop the run in `Good runs: 4099`, and refusing every title with a number refuses `Good runs 2026`. The snapshot decides exactly: a number that is no stored run can't change the answer.
`Good runs, phase II` and `Good runs, Bad runs` above ragged rows have the same form. Both now load, with a warning. A title with as many cells as every row heads columns.

## K39, K40 and pandas

The odds of trailing zeros were a guess that missed K39 and refused real zeros, and are gone. What the library reads is the contract.

pandas 2.0.3 writes seconds to HDF5 as plain `datetime64`, and reads them back as 1970 itself; 2.2.3 and 2.3.3 write `datetime64[s]`. The first idea was only to raise the bound,
but the fault is in the file, whoever reads it. Such columns are now bare integers, so the cluster asks for their unit unless they are dates in ns.

## What went wrong on the way

The test of ordinary titles found an older fault: `24 hours of data, ...` above a file of one row counted as its first row, since a tie between widths went to the earlier line.

Resaved forms of a list (58 of them) found a hole in the first version: under `--ignore-remarks`, a row whose run was `n/a` or in full-width digits passed for a remark, and `4,100` for two runs.
A row below the heading `run` must now have exactly one entry there.

## An independent check

About 170 ordinary files and lists went through this version and through 0.8.0, side by side. These gave wrong numbers without a refusal:

| Input | What happened | Now |
|---|---|---|
| `,run` above `0,4100`, as pandas saves a list, with `--ignore-remarks` | Runs 0 and 1. So did `index run`: "or else the first column" was a guess | Only a column headed `run` is read |
| `Good runs, Bad runs` above ragged rows | Bad runs, with a warning. Some forms gave none | Consent, by form: shared lines below a title that could head them |
| `4100 # ✗` | A comment without letters was none | Any comment is a remark |
| `# keV` and `* 1 MeV`; `# t in us` and `* 1 ns` | A warning; nothing. 0.8.0 refused both | Refused, until `--standard-units` |
| One file in keV and one in MeV, under `* 1 keV` | The second was 1,000 times too small | The alarm holds for the whole load |
| `energy = edep_keV`; `time = gps_time * 1 s`; `x (0.1 mm)` | A name counted only in a table, or if CSV spelt it with brackets | It counts wherever a step reads it, and a tick counts whole |
| `位置单位cm`; a branch titled `EdepKeV`; a single text in HDF5; a list in `attrs` | Not seen | Seen. A branch's title is passed over only if it has just its leaves' words |
| Dates below `# GPS` | The advised `gps(...)` added ten years | The advice takes off only the lead |
| Events in a leap second | Mixed with the next second's, which makes false pairs | Refused by row |

The drawn test had lost its CSV comments, its lists of units, and 90 of its 150 seeds. With them back, 13 seeds failed. They showed the case of two files, and advice that gave `gain` a unit in `edep * 1 keV * gain`.

Refusing a step's unit has a price: `charge * 0.002 MeV` below `# Cs-137, 662 keV` needs the option. Refusing only `* 1 UNIT` would spare that, but pass `energy * 0.98 MeV` below `# in keV`, and the two have the same form.
A column named for counts, as `adc` or `ticks`, is spared.

The client can't see a step's values, and an expression has no way to fail on purpose. So the lead within a leap second is 18 billion seconds, which no time survives, and the client words the cluster's error.

Left as they were:

- A title that has a stored run's number is refused. That is exact, and `#` settles it.
- A file that names only ns, MeV and mm loads as a clean one, so `# in MeV` does not refuse `* 1 keV`, as 0.8.0 did. Else `# bins of 25 ns` would refuse every `t * 1 s`.

An initial before a name was at first passed over, since authors are common. But `LENGTHS IN M. Energies ...` then loaded metres as millimetres, in silence. The exception is gone, and `M. Curie` costs one option.
