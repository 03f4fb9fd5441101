# Tests of datasets and storage that fail now and then

T1 and T4 of the list for 0.8. **Found by** whole runs of the suite on a busy machine.

## T1

The name of the test that failed in `asan/dataset_test/4` was lost, and 17 runs of those shards had not repeated it. Stopping the process for up to 0.8 s, several times a second, failed none of the 295 tests either.
That stops all threads alike, which was the wrong guess.

`Conversion.SpreadsOverTheNodesAndEachTakesItsNewestCurrentRunsFirst` then failed in `tsan/dataset_test/4`, at a load of 170. It may be T1, which can't be proved.

**Cause.** The test reprocesses a run and at once lets the conversion begin. A node that had listed its jobs just before still took the replaced version for the newest current one. Listing is slow only under a sanitizer.
The product may do that, since the order is only a preference.

**Fix.** The test waits until each node has had a whole round. With 200 ms put between a node's listing and its first job, it failed 8 of 8 times before, and passes 8 of 8.

`Scale.TenYearsOfRunsStaySmallInTheCatalogAndResolve` failed in the same run, under ASan, with the retryable "this node's copy of the catalog is behind". It floods three starved nodes with ten years of commits, and retried only its first call.
Each write now waits until all three copies have caught up, and must then succeed at its first try. Which of them had failed is not known, and the failure was not repeated.

Four tests that slept, and then asserted that nothing was converted or freed, wait for such a round too. The tests of conversion no longer share a flag.
The sleeps that remain are part of a workload, or exactly the time for which a layout may lag. Only the second for a sweep in `recovery_test.cc` is still a guess, and too short a one can't fail it.

## T4

`SimulationOnSeveralDisks` gives a write a grace of 300 ms, and a call 100 ms. When a sanitized build is starved, writes outlast those, and the clients give up with a retryable error. All failures that were read look so. Its limits are unchanged.

`ACodedWriteThatNeedsASlowNodeTakesTheLeastSlow` passed 30 of 30 runs while it was stopped for up to 40 ms every few. Its cause is still unknown.
