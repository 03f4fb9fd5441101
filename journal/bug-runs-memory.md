# Calls for the list of runs have no bound on their memory (open)

**Found by** the engine tester, as a lead; the fixer of searches reproduced it.

**How it showed.** Forty calls at once, for 4,000 runs of 100 columns, took about 1 GB on a node.

**Cause.** Each builds its whole answer as JSON, with every run's columns, and nothing limits how many do so at once.

**Fix.** **None has been tried yet.** One answer could be built at a time, and its JSON freed before it is sent.

**Test.** tests/ingest/test_plain_flight.py: `test_many_calls_for_the_runs_take_no_more_memory_than_a_few` is expected to fail.
