# `per` was refused over a very short run

A part of R3 of the list for 0.8. It came of [judging allowances by row](allowances-spoil-rows.md), and a test of that found it.

**How it showed.** `per="5 s"` was refused for one undeclared run of 0.5 s. 0.7.0 gave that row 8.2 ± 4.1 Hz, for a true 8.

**Cause.** The time that the run's first and last event leave unseen was over 1% of the row's, though the row's error was 50%.

**Fix.** An interval is refused only if that share is also over the relative error of its count. Rows by run, and the whole scope, are judged as in 0.7.0. It costs nothing.

**Test.** `test_an_interval_with_a_very_short_run_has_its_rate` in `tests/search/test_advised_rates.py`.
