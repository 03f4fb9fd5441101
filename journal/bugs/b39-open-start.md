# A start of 0 left out negative times

**Found by** the list for 0.9.0, B39. `times = [[0, END]]` gave 5 events of 10.

**Cause.** The manual called 0 an open start, and the server took it for the time 0.

**Fix.** The gateway refuses a start of 0 if any event is earlier, and names both cures. The client writes the zeros that it works out as `"1970-01-01"`, and takes a user's 0 as open when it intersects a good-run list.

**Cost.** With negative times, a client of 0.9.0 is refused where a window of its own starts at exactly 0.

**Tests.** `test_a_start_of_0_is_refused_where_times_are_negative`.
