# A reading of late disks denied its own commit

**Found by** CI, before 0.10.0 was released.

**Showed as** the warning "more disks have turned up" in place of the log's line that they have been read. The reading was complete.

**Cause.** Its last commit landed though the call timed out. The second try then found the count of late disks changed, by the first.

**Fix.** A try that finds no disk left to read ends there.

**Cost.** None.

**Test.** `tests/catalog/test_stale_disks.py` waits for that line, and failed twice on a starved machine. No test forces the timeout.
