# One module hid another that was off

**Found by** a tester's lead.

**How it showed.** With modules 1 and 128, or 1.25 and 1.5, one was off for a run and the live time was given whole.

**Cause.** The tally told modules apart by the whole part of their remainder by 127.

**Fix.** A second part of the tally takes the remainder by 8,191, and a hash for fractions. With over 256 samples the prime shrinks, down to 131, which bounds the memory. A module that is alone in either part is judged.
The message gives its true number. The first part stays as it was, since 0.6.1 fills and reads it.

**Still open.** Two modules hide each other if they share a slot in both parts: for whole numbers and up to 32 runs, if they differ by a multiple of 1,040,257. So may modules that far outnumber the slots, of which one hardly moves a rate.

**Cost.** Each sampled event is counted twice.

**Test.** tests/search/test_live_time_runs.py: `test_no_module_hides_another_by_its_number`.
