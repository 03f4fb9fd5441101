# A removal on late disks was undone, with all writes behind it

O8 of the list for 0.8. Found by a test of the operator's tools.

**How it showed.** A restore ended without the disks. They returned unharmed, and nothing had been written since. If they showed any deletion, expiry or untag, it was
undone, later loads went to `main.late-*`, and later tags were dropped. If the deleted run had been freed, `latest` could not be searched.

**Cause.** `LateHistory::follow` stopped at the first removal, for fear of a tag made since, without looking for one.

**The first fix was undone.** It followed a removal unless that would take something made since, and judged that by what the catalog held. Its tester showed two silent losses of writes that were acknowledged after the restore.
A `load` that changed nothing left no trace, so the late deletion took its run. And a tag that was made again with the same name and snapshot passed for the late history's own.

**Fix.** In a restored catalog, every answered write that changes no run affirms the whole dataset: `load`, `reprocess`, `revert`, `add_columns`, `tag`, and a live writer's calls.
The trace is a number among the affirmed runs, so it has a note, outlasts further restores, and is carried by nodes of 0.7.0. A late removal follows unless:

| It stops if | Since |
|---|---|
| The dataset or a friend of it is affirmed in a later epoch | Someone was told that something is saved |
| A node of an earlier release has run in a later epoch | It leaves no such trace. Its member's record shows it, and `untraced/` after its upgrade |
| The disks show another history in between | A second restore loses `untraced/`. The fix's tester so lost a tag and a load that 0.7.0 had acknowledged. A flag in the restart's note would let more follow, but miss a node that went back later |
| The administrator has agreed that removals stay undone | More disks could otherwise carry out what the review said would not happen |
| It expires what a friend's tag holds, or frees what a dataset of late writes keeps | Their own removals may not have followed |

A version that the late history itself freed has no objects left. Committing it as freed, as a recovery does, would leave `latest` unreadable for good if a writer got in
before the deletion. So it comes in one commit with all the changes up to its freeing. The first fix gave up if a live run lay in that stretch, which is the usual case on a detector.
Now a live run that was closed in it is saved whole beforehand, one that was freed comes as freed, and one that stays open gets its batches afterwards.

**A slip.** As first landed, it checked a change's placement before saving its versions. For a friend that throws, so late disks were never read to the end. [The test of V6](late-friend-on-other-events.md) found it.

**Its tester's other finds.** A friend's `revert` left no trace, and a friend without runs was overlooked. A recovery hung if an earlier doubt was agreed to during it, since that trace waited for the recovery.
And, as in 0.7.0, a late `trim` took events that a `load` had been answered for. A load now affirms its runs as a reprocessing does, so late versions of them are offered apart.

**Turned down.** A trace for each run and tag would let more removals follow, but an answer also names a snapshot, and every kind of write would need its own argument.
Receipts as the trace miss tags, and a second restore loses them. Repeating a removal as a new change after other writes would mix two histories.

**Left.** After any write, the removals are still given up, and later writes are offered apart. The doubt now names the runs and tags, and says which runs were freed.
`test_a_late_removal_holds_beside_a_write_that_it_does_not_touch` is expected to fail. A stretch of over about 680 changes does not fit a commit.

**Cost.** One commit and one note for each dataset after a restore. An append looks up two keys more.

**Tests.** `tests/unit/dataset/late_removals_test.cc`, and three in `tests/catalog/test_stale_disks.py`, of which the first was the expected failure.
`TheRecordOfARunThatWasFreedDoesNotExtendIt` had asserted the bug. It now makes a tag after the restore, and its assertions are as they were.
