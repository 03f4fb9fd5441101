# Requests that the manual describes were refused

**Found by** the tester of analyses.

**How it showed.** Live time with a table by time that has a bad bin; `by` a quantity; a table as another's key; bare limits of
`--histogram`; two ranges of runs that share one missing run.

**Cause.** A look-up by time was no plain limit; `by` was read without the search's names; tables were always floats; limits went
as text; a range of one run became a single run.

**Fix.** A table's edges are moments at which the outcome may change. `by` uses the search's names. A table of whole numbers gives integers
where it is a key. Bare limits go as numbers. A run is single only if it was written so.

**Cost.** None.

**Test.** tests/search/test_live_time_runs.py: the tests of tables by time, of quantities, of ranges and of bare limits.
