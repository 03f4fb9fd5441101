# Planning was cubic in a `where`'s columns

**Found by** the list for 0.9.0, B92. A lead had 32 s for a `where` of 700 clauses.

**Showed as** "no node answers", after which every node went on planning for minutes.

**Cause.** Each sum walked all assumptions, and the whole test was estimated anew for each column. Each clause proved the `where`'s radius again. While the search ran, a screen was sought for each column by bisection over the whole cut, after a fixed amount of work. The gateway was silent meanwhile, and heard no cancel.

**Fix.** `implied_each` estimates each part once, and follows only the paths to each column. The members' limits are found once for a `where`. Screens are sought only after the rows tested have cost about as much. Planning takes steps on the request's [meter](../decisions/the-meter.md), which sends heartbeats and ends it.

**Cost.** A limit that a column gets from a test of over eight columns no longer shows that another clause can never pass. That is safe.

**Test.** The tests of a `where` in `tests/limits/test_large_searches.py`, and `TheLimitsOnAllTermsOfASumAreThoseOnEachAndTakeFewSteps` in `tests/unit/expr/analysis_test.cc`.
