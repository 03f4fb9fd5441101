# Live time missed its dependence on `dt`

**Found by** the tester of analyses.

**How it showed.** With `prompt.run == delayed.run` and a window of 40 s, the rate was 20% low. A window of whole periods of a
pulser hid a veto's dependence too.

**Cause.** Cuts on run and time were worked out for the least `dt` only, only the two ends were compared, and only in the sum.

**Fix.** The gateway works those cuts out for each `dt` tried. Where a veto follows `dt`, two more are tried at irrational shares
of the window, once the upgrade is finalised. Each row is compared too.

**What failed or was turned down.** One point between the ends misses a pulser in about one window of 25. Judging a row by its own
recorded time would refuse every sliver at a run's end, so its interval's length counts.

**Cost.** Under vetoes that follow `dt`, and without the option `dt`, four trials in place of two.

**Test.** tests/search/test_live_time_runs.py: the three tests of dependence on `dt`.
