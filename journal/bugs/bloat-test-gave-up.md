# A test of defragmenting failed on a busy machine

**Found by** two full runs of the tests, with ten times as many running threads as cores.

**How it showed.** `Upkeep.EveryMemberIsDefragmentedInItsSeat` failed with "no quorum in reach (Deadline Exceeded)", before any member was told to defragment.

**Cause.** Its set-up commits 24 values of 3 MiB, and took a retryable error for a failure. Every caller in the product tries again.

**Fix.** So does the set-up. Any other error still fails it, and what the test checks is unchanged.

**Test.** That one. The failure could not be brought about at will, so the fix was not seen to end it.
