# The suite filled the disk

**A bug of the tests. Found by** CI, where 272 tests failed once the disk was full. Only about 30 GB had been free, since the developers had left their own clusters and builds on that machine.

The suite added to it. Each run kept about 7 GB of what passing tests had made, and a test of the stored formats that failed kept its cluster's 860 MB, which made the next fail too.
pytest now deletes a passing test's folder, and those clusters' disks go whatever happens.

Sampled every 10 s, a run still peaks at 18 GB, and the manual now says so. It leaves 70 MB.
