# One slow client kept the others from a long list of runs

**Found by** the tester of the fix to [the memory of that list](runs-memory.md), which had caused it.

**How it showed.** With 3,000 runs of 200 columns, `runs` was refused for as long as any other client left a large answer unread.

**Cause.** A claim above the whole budget was let in only when nothing else was counted, and an answer stays counted until it is sent.

**Fix.** A claim counts as at most half of the budget. Two such still can't be built at once, but one has room beside 63 MiB of unsent answers.

**Wrong guess.** The first test stalled a reader on the client's own kind of connection, and passed without the fix. It takes a plain Flight client.

**Cost.** The peak can be 63 MiB higher. Readers that together hold more than that still make the longest lists wait, which is the price of a bound.

**Test.** tests/ingest/test_plain_flight.py: `test_a_reader_that_stalls_keeps_nobody_from_the_longest_list_of_runs`.
