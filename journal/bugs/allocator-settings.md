# The server's allocator ignored its settings

**Found by** the fixer of writes, while [bounding the list of runs](runs-memory.md).

**How it showed.** A node with 53 MB in use held 660 MB, and an idle one gave little of it back. jemalloc's statistics showed 128 arenas and no background thread, where [four and one were chosen](../decisions/allocator.md).

**Cause.** jemalloc reads its settings at the first allocation. The function that writes them counted the cores, and since that reads the control group's files, it allocated first.

**Fix.** It counts the cores by the affinity alone. Under a control group's quota of fewer than four cores there are thus more arenas than cores.

**Wrong guesses.** Buffers of each connection, and the threads' caches. Changing the settings to try those changed nothing, which was the clue.

**Cost.** Threads share four arenas again. Speed was not measured anew.

**Test.** tests/ingest/test_plain_flight.py: `test_many_calls_for_the_runs_take_no_more_memory_than_a_few` takes 1 GB without it.
