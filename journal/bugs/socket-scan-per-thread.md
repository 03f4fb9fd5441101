# Many waiting threads outlasted their timeout

**Rank 4. Found by** the tester of [the fix for slow loads and searches](slow-link-loads-and-searches.md), which caused it. It was never released.

**How it showed.** With all nodes paused, 64 threads and 15,000 open files, searches with `timeout=4` took up to 15 s to fail.

**Cause.** Each silent search visited all of the process's files by itself, twice a second, to count its sockets' bytes.

**Fix.** A thread that asks while a count is under way takes that one's result. The tester's case now ends after 4.0 s. A count is thus at most one visit old, where a timed cache would have skewed the rates.

**Cost.** A count runs on a worker's thread.

**Test.** `test_threads_that_ask_during_a_count_of_the_sockets_share_it`, which failed without the fix.
