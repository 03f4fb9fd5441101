# A fetch of large records over a slow link raced itself until it timed out

This session's tester of the clients fetched twelve records of 4 MB at 2 MB/s.

**Cause.** Each request was raced on every node until one had brought a whole record, so 40 downloads shared the link.

**Fix.** A fetch starts no further race once more nodes are silent than may be down. Large records start with fewer requests, and a request does not time out while others of its fetch get answers.

**Cost.** With three nodes paused, a fetch may wait for a missed ping. Records of over 1 MiB start more slowly.

**Test.** `tests/client/test_long_calls.py`.
