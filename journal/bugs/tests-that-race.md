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

## A hunt through the C++ tests

Each test of the threaded parts ran in a process of its own, the quick ones thousands of times, at a load of 150 to 400 on 32 cores. These failed.

| Test | Cause | Fix |
|---|---|---|
| `Scale.TenYearsOfRuns…`, under TSan | Again "this node's copy of the catalog is behind", so the flood of commits was a wrong guess. Upkeep went through 10,000 runs every 5 ms, and a copy takes no commit while it is read. | Both tests of 10,000 runs go without upkeep, and so no longer try writes beside it. They need 5 s of processor time, down from 48. |
| `KvTest.SpaceIsGivenBackAfterCompaction`, `Members.AFullCatalogTakesCommitsAgainOnceItHasRoom` | The only member was stopped for defragmenting for longer than a call's 4 s. | They repeat a call that is told to try again, as the tests of upkeep do. |
| `Members.AFullCatalogRefusesCommitsThatComeTogether` | Defragmenting made room, while the status still showed the size from before. | It writes until it is refused, or the status shows twice the quota. |
| Two cases of `BudgetTest`, under TSan | The gateway refused, as it must once all holders have been silent for 400 ms. The tests' network starts its threads one after another, which is slow on a starved machine. | The search starts again. A refusal still fails the test, unless the test's own pings were held up too. |
| `Removal.LoadsLeaveRoomForTheLiveRunAndForRepair`, under TSan | Its load of 8 MB outlasted a grace of 200 ms five times. | The short grace begins after the load. |

Two fault tests failed under TSan only while up to 235 threads wanted eight cores, and their limits are unchanged.
`RecodingCrash` ran thirteen times slower than usual, and overran its minute. In `Relays.ASyncShowsEveryEarlierCommit…` no relay answered for 4.5 s.
That looks like starvation, but is not proved. It then passed 280 runs in the release build.

The bounds on the unseeded `Dealer` were measured, and stay. The ratio in `GuidesTheDealingOfRawVolumes` is 3.07 ± 0.09, six deviations from its bound.
In 50,000 rounds each node was first 9 to 11 times (8 to 12 pass), and had just 7 data slots (6 to 8 pass).
