# An `off` entry that could never hold took nothing out

**Found by** the list for 0.9.0, B30. `runs = [4101]`, `times = [20, 50]` left a flasher's events counted.

**Cause.** Numbers up to 1970 passed as an open start, and nothing noticed that an entry's times missed its runs.

**Fix.** An entry is refused if its times are empty, end in 1970 while the events are later, or miss all its runs. A run that is not loaded yet, or is still recorded, may fill any time that no other run has.

**Cost.** Two tests drew such idle entries, and now draw ones that can hold. Past the first thousand entries the client joins those with equal keys, which are then judged as one.

**Tests.** `test_an_entry_that_can_never_hold_is_refused` and `test_an_entry_may_be_about_time_that_is_yet_to_come`.
