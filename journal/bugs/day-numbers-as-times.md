# An MJD or `20260101` in `times` counted as nanoseconds

Part of M4 of the list for 0.8.

**Found by.** An earlier test of the rules for times.

**Seen.** As a start it selected everything.

**Cause.** Only ends from 10^9 ns on were taken for another unit.

**Fix.** Any end from 1,971 ns to the end of 1970 is refused, unless events are as early.

**Tests.** `tests/search/test_scopes.py`.
