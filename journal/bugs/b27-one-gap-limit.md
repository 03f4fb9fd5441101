# The advised `longest_gap` hid a busy part's trips

**Found by** the list for 0.9.0, B27. Beside a module at 0.36 Hz, one at 60 Hz kept eight trips of 40 s as live time, and gave 3.2 Hz for 5.

**Cause.** One limit served all parts, and was also the floor of the alarm on members and vetoes.

**Fix.** `gap_limits` halves `longest_gap` for a part while that leaves it as many of its own mean gaps as the quietest part has, and at least 40. The scan, the refusal and the alarm use it.
A plain 40 mean gaps for each part was rejected: a longer `longest_gap` would then no longer settle bunched events. A value for each part in `quality` would have left the advised single value wrong.

**Cost.** A second census where a run has a long gap, and a third of the footers where parts differ. If all parts are off together for less than the slowest one's limit, that part's time still stays live.

**Tests.** The two on a slow part in `tests/search/test_quality_entries.py`.
