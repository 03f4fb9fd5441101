# A cut that dropped pairs for their neighbours was taken for a tag

**Found by** the tester of analyses and clients, with a fuzzer. 0.6.0 has it too.

**How it showed.** `not iso_gap >= 5 us` with `pick = "first"` gave a rate 40% too low, and the false warning that a pair needs another event. `mu_count != 1` was taken likewise.

**Cause.** A test counted as a tag if it passed in a crowd. Nothing asked whether it also passed with no event around.

**Fix.** Live time is refused if a pair can pass with no event around, and the test then passes too. `mu_count > 0 and not mu_gap >= 5 us` is still a tag.

**Cost.** `mu_count + energy > 3` is refused too.

**Test.** tests/search/test_cuts_in_live_time.py: `test_what_has_no_one_live_time_is_refused_with_the_way_to_write_it`.
