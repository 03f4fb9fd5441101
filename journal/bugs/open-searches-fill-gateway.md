# Open searches and fetches filled their gateway

**Found by** the list for 0.9.0, B90, and its note on stalled readers.

**Showed as** 4 GB after 23 slow streams with a million intervals each. 256 stalled readers held 2.75 GB, and 128 stalled fetches 3.3 GB.

**Cause.** Searches and fetches were admitted by their number. A request's memory was given back once it was planned, though the plan stayed. Each window was a share of 128 MiB by the number of searches when it was asked for, so the early ones kept more.

**Fix.** The plan, the window and the batches in transit stay on the request's [meter](../decisions/the-meter.md) until its last batch.

**Cost.** A user's further large requests wait, or go to another node. Many stalled readers make the others' windows and batches smaller.

**Test.** `test_stalled_readers_with_long_lists_shut_out_neither_small_searches_nor_other_users` in `tests/limits/test_large_searches.py`, and `tests/unit/base/meter_test.cc`.
