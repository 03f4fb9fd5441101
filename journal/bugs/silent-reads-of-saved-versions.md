# A reprocessing on slow disks ended with "no progress"

**Found by** CI: `test_a_trim_may_take_longer_than_the_timeout`. It passed on 0.9.0.

**Cause.** A load tells its client that it is working after each batch and each commit. The search for rivals at the same time, new in this release, reads the saved version a second time.
With reads of 250 ms, the reads between two signs then took longer than the client's 8 s. Only reads of raw records gave a sign, through a callback that each function had to pass on.

**Fix.** `SteppingReader` gives the sign after every read. The comparison with saved versions, the late checks and the check of a repeated load read through it, and the callback is gone from four functions.

**Cost.** None. The second reading of the saved version remains.

**Test.** The one above, unchanged.
