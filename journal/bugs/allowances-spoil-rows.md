# Allowances of 1% spoiled single rows

E12 of the list for 0.8, found by a test of rates, and its lead about the other allowances.

**How it showed.** One of 120 modules tripped. With `by="tower"` its tower's rate was 19% low, with or without `max_silence`.

**Cause.** `by`'s column replaced `module` as the parts, and the silent module was held against 1% of the whole detector.

**Fix.** Silent values are also held against the prompts of each value of `by`. If `by`'s column leaves a silence unexplained and `module` does not, the modules are the parts. Cuts are watched by module either way.
Always taking `module` would have refused a hall that trips as a whole, whose modules are numbered within halls, which was answered rightly.

The other uses of `kSlightShare`:

| Allowance | Spoiled a row | Now |
|---|---|---|
| A silent value's share of the events | One of 20 stations died early, so its own outage made it slight | Its share while it is on |
| A burst is on for 1% of the scope | A station that died in the first of 100 runs was a burst | A value that is on at an end of the scope is judged by its own runs. Judging all so would refuse a flagged burst of 2 s in runs of 100 s |
| The end of a silence reaches into the scope | A third of an interval of `per` | Also by row, if it is over ten mean gaps |
| A cut that one run switches on | `not (run == 2 and module == 5)` by tower | Also by each value of `by`, beyond its count's error |
| A class that drops some pairs | Half of one interval of `per` | Also by interval, beyond chance |
| The unseen ends of sparse runs | They were judged by row only without `per` | By interval too |
| Delayed events beyond the scope (`Changes`) | Not tried | Unchanged |

**`runs=[N]` and a module that is dead in all of N.** The sum is that of the other modules, which is also what a wider scope with `max_silence` gives for that row. That stays. For a veto's events it was a wrong answer: see [the tagger](silent-tagger.md).

**Cost.** A second census if there is both `by` and `module`. One more for each value of `by`, only if a silent value passes the cuts and is slight in all, and two counts for each under a cut that a run switches on.

**Tests.** Those of `tests/search/test_advised_rates.py` with `held_against` in their names, and `test_a_part_that_dies_early_is_missed_however_many_runs_follow`.
