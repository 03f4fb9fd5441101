# A planted bug spun in place of dropping pairs

**Found by** the tester who checked the record of calls. It is a bug of the fault harness.

**How it showed.** `python -m tests.faults plant` stuck on `drops_edge_pairs`: searches spun until they were too heavy, and no lost pair was reported.

**Cause.** The planted line returned from `Scan::seek` without marking the scan as done, and the reader of pairs goes on until it is.

**Fix.** It leaves the loop, which marks the scan. It costs nothing.

**Test.** `python -m tests.faults plant DIR --bugs drops_edge_pairs`, which needs a build of its own and so is not in the suite.
