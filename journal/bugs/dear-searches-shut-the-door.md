# Dear searches got cheap ones refused

**Found by** the run at full size for 0.9.0, where 156 of 507 standard searches got no answer.

**How it showed.** Beside dear searches, up to a quarter of the cheap ones were refused at half the capacity, sound nodes were put on probation, and no dear search ended.

**Cause.** Dear searches shared the cores evenly, and their waits went into the measure by which the door refuses and the review accuses.

**Fix.** [One line](../decisions/one-line.md) for all nodes, which no measure counts.

**Cost.** A dear search takes two or three more rounds of calls, and stands still until its turn. Calls have three more fields and replies two, which 0.9.0 ignores.

**Test.** `tests/node/test_dear_searches.py`, and `Line` in `scheduler_test.cc`.
