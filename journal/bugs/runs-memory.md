# Calls for the list of runs had no bound on their memory

**Found by** the engine tester, as a lead; the fixer of searches reproduced it.

**How it showed.** Forty calls at once, for 4,000 runs of 100 columns, took about 1 GB on a node. With long names it was 3 GB.

**Cause.** Each built its whole answer as JSON, with every run's columns, and nothing limited how many did so at once.

**Fix.** The action asks for room before it builds the answer, and keeps what the text takes until that is sent. Answers have 128 MiB of their own, so that readers never keep a write out.
The text is written into reserved memory and sent without a copy.

**What failed.** The budget alone left 1 GB, all of it freed: [the allocator ignored its settings](allocator-settings.md). With those it was 350 MB, and without the copies 200 MB.

**Cost.** Large lists are built a few at a time. A call that waits for 5 s is told to try again.

**Test.** tests/ingest/test_plain_flight.py: `test_many_calls_for_the_runs_take_no_more_memory_than_a_few`.
