# A recovery counted nodes, and machines that were never installed

**Found by** the list for 0.9.0, B7 to B9.

**How it showed.** One lost machine with three nodes was "more than two". Two `unlisted` machines were lost disks, became members, and let a drain begin that could not end.

**Cause.** `Findings` counted nodes. Only the catalog's starter and steward read `unlisted`.

**Fix.** `Findings` counts machines, also to choose the index's copies. A node that is unlisted and no member is left out of the survey and of the roster, so it does not count toward coding either. One that was a member still counts as lacking, since its disk had data.

**Cost.** The roster follows a new `unlisted` only after a restart.

**Tests.** test_counted_machines.py.
