# Leads in drains, the reserve and expiry

Testers of 0.8 had left these from reading. A fixer tried each.

| Lead | What happened | Fix | Test |
|---|---|---|---|
| `drain --wait` ignores late writes in doubt | It returned while the node had a copy of a load that only the review knew of. Retiring three machines so would lose it | It waits until no doubt is left. What is then kept moves like any data | `test_a_drain_waits_for_late_writes_that_are_in_doubt` |
| A drain counts dead nodes as staying | With over two machines down, it could leave fewer running machines than copies | That is refused. With up to two down it is not: the result is as if they had failed after the drain | `test_a_drain_must_leave_a_running_machine_for_each_copy` |
| The reserve refuses a `trim` | So a wrong time could lock out the next live run on a cluster that was 58% full | A trim may use the reserve. It stores only one run's index | `Removal.LoadsLeaveRoomForTheLiveRunAndForRepair` |
| The reserve counts nodes | By reading: five machines of four nodes kept 11% for a repair that needs 67% | It counts machines, and at least five. Such a site refuses loads sooner | `Reserve.IsForTwoMachines` |
| A try of a load whose version was freed | It was refused as another upload, since a freed version has no rows | It is compared by its digests, and gets its first answer | `Removal.ATryOfALoadThatWasFreedGetsTheSameAnswer` |
| A count of shared records from during a write-off | `usage` and quotas stayed at 192 of 248 bytes after the undo | A count holds only while the segments that it left out are written off | `Removal.SharedRecordsAreCountedAgainOnceAWriteOffIsUndone` |
| Most clocks are slow, and there is no earlier date | A snapshot expired a moment after it was superseded | A date before the end of a run, or before a date of 0.7.0, does not count | `Removal.AFirstDateBeforeTheDatasetsEventsDoesNotCount` |

Slow clocks that are still later than all of a new dataset's events store the same bytes as right ones would have then, so that can have no fix.

## Those that lose nothing

- **`remove-node` beside a doubt.** It deletes nothing, and `drain --undo` takes it back. It must work for a dead machine, whose files can't be had anyway.
- **`parity_for` counts nodes.** It only decides whether a fourth copy of an index that is found gets a slot, or is a spare. There are three in either case.
- **`seat_holders` fills a vacant slot by node.** `tolerates` counts machines, so it shows that, and reshaping moves the slot.
- **A restore makes retired founders voters.** With three of five founders retired, a local cluster was restored, and the five nodes that stay got the votes. `test_a_local_cluster_is_restored_though_most_founders_are_retired` passed without any change.
