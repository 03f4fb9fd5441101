# A trim gave a run of few events a rate

Found by a tester who read the code behind the promises.

**How it showed.** An undeclared run of nine events was refused. Trimmed to five, it had a rate that was 25% high.

**Cause.** A run's ends were doubted only if both lay at its events. A trim moves one.

**Fix.** A start at the first event is doubted whatever became of the end (`run_ends.cc`).

**Cost.** Such a run now needs `live`, as it did before the trim.

**Test.** `test_a_trim_does_not_declare_when_a_sparse_run_began` in `tests/search/test_true_rates.py`.

**Open.** A tester of the fix found a false refusal: a closed live run of few events whose `since` is its first event's very nanosecond. The timeline does not say whether that start was declared, so the run looks like a trimmed one. The fix stays, since a wrong rate is worse.
`test_a_sparse_live_run_may_begin_at_its_first_event` is expected to fail.
