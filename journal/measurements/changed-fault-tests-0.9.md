# Fault tests that changed for 0.9.0

A fault test may not be loosened. So a second reader, who wrote none of the code, read each change since `ee9cf272` to the tests of faults, the catalog, nodes and the simulation, and to the unit tests of the cluster's parts. The verdicts come from reading, not from runs. No seed changed. New tests are left out.

## Looser

As they were at that reading. [The next one](#a-third-reader-since-080) restored most.

| Test | What changed |
|---|---|
| `DoorTest.AGatewayThatHasNeverSearched...`, `TheBusiestNodesRoom...` | Deleted, since the door asks no node now. `ALoadThatHasComeSince...` comes nearest, and covers neither whole |
| `Homes.ManyBursts...`, `NewNodesThatHoldLittle...` | Deleted with the prices. No successor |
| `Repair.ARebuildPaysForWhatItReads...` | Its two successors test giving way to searches. `ARebuildWritesNoFasterThanItsRate` has since restored the hold on the rate, for what a rebuild writes |
| `test_records_that_were_recoded...`, with late disks | It hid all holders of stripes but one. Now it hides the 3 to 5 nodes that put most stripes out of reach, and no segment. The assertions are the same |
| The planted bugs of the search | 8 replace 15. None reads past the watermark, misjudges a window's end, misses the segment before, or builds a skim wrongly |
| `tests/search/test_forms.py`, which is no fault test | A cut may leave a quarter of all rows, where it could leave 1.1 to 3 times those that pass. Cuts on position alone are no longer tried, and `where` limits an energy to 10% of the rows, not a position to 6%. That is the price of having no sketches. The checks of answers stand |

## As strict

| Test | What changed |
|---|---|
| `DoorTest.ABurstIsBounded...`, `DearSearchesAreRefused...`, `Deal.NoNodeHasMuchMore...` | The reader found them looser: the first was deleted with its bound of 100 searches, the second had ten times the queue, and the third a limit of 1.09 for 1.06. All three are restored, and so is the bound |
| `Conversion.GivesLongSegmentsTheirSkims` | `test_converted_segments_have_skims_again` replaces it, on data that 0.7.0 stored |
| The other `DoorTest`s | They give the door its nodes' waits and its time. A node that has drained is believed full for up to 1 s, not 0.5 s, and the cheapest searches are tried at 200, not 100: both follow the new design. `OwnLag` is now tested without the door |
| `Attention.WhereAllDisksAreSlow...` | Its times halved with `kWorthAMove`, and their ratios stand |
| `Tolls`, `LongestQueue`, and `ScatterTest`'s tests of tolls and homes | Deleted with their code. `DealTest` and `ProbationTest` ask for more |
| `SlowDisksTest.NorDoLaterSearchesStartThere` | A call is really slow now. It checks that the node is not on probation, not where the next search goes |
| `Homes.AFewSegmentsMoreOrLess...`, `AFewHeavyBursts...` | A home is a hash of its own segment, so no other moves it. A burst is now cut up for its holders alone |
| `Size` | The limits on what nodes hold stand. Those on homes went, since a slot makes no home |
| `WarmingTest`, `SliceCall`, `WideWindows`, `Spread`, the other `Conversion` tests | They follow the new interfaces, and four depths in place of five |
| `test_relays.py` | It finds the voters and no longer assumes them. Same faults and times |
| `test_later_files_stay_whole...` | It stops the cluster before it lists the files |
| `test_an_upgrade_goes_forth_and_back...` | It waits for "Old format" to go, since this upgrade converts data. So it now requires that conversion ends |
| `skim_faults.py` | It flips a byte in a segment's last quarter, where the skims now lie. As before, nothing checks that it hits one |
| `shim.cc` | The new reads from the kernel's cache can't pass a faulty disk |
| `test_schedules.py`, `tests/search/test_skims.py` | What no skim serves now tests all rows, so "exact" stands for "sketch", and is no longer forbidden. The same answers are checked. The search with long looks may test no row outside skims, where it could test a fifth |
| `old_segments.cc`, `test_harsh.py`, the checker, four other planted bugs | New names and places |

`test_loads_go_round_two_slow_disks` and `test_a_seat_goes_back...` are stricter: they were expected to fail, and now must pass.

## Appends that are committed together

The reader found no way to lose, double or reorder an acknowledged batch:

- A follower joins only if it is stored, has the same writer and run, and starts at the group's watermark. Its event numbers are checked against the run and the group.
- Its objects pass the same check for a sealed volume, in the same transaction. After a seal the first batch goes alone.
- It is acknowledged only after the commit has returned. After any other outcome it is judged in its own turn, perhaps as a resend.
- A batch that skips the sync may be stored on an old view, but the catalog decides its commit.

Two tests of `Appends` now seal the followers' volumes, and lose a group's commit or its reply.

## After that reading

`test_a_crowd_that_waits_for_the_catalog_leaves_it_room_to_start` kept nodes 6 to 8 away, as three of the nine voters. In one run the last seat had gone to node 9, so only two were away, and the catalog rightly started.
The test now keeps the last three real voters away. Its limits are the same, and a second reader found it as strict.
The likely cause is in the seats' new order by cores: a node that has not yet said how many it has counts as having plenty, and so comes before one that has said 1. `test_relays.py` failed in the same way. Such a node now counts as having one.

`test_late_orders.py::test_write_off` failed once, because its first late order did not land. The logs show that two voters took the leader, which was cut off, for slow, and asked for its lead.
Those requests probably landed on its return, together with the order, and etcd drops a proposal while it moves the lead. A leader that does not answer at all is now left to an election. The test is unchanged.

## A third reader, since 0.8.0

This reader wrote none of the code either, and read these differences from `d7885fde`. Most follow the new contracts for starts, restores, live time and keys. What is restored has run and passed, with a load average of about 100 on 32 cores. There it added 150 s of one worker, 55 s of it a wait.

### Restored

| Test | What was lost, and what stands now |
|---|---|
| `test_they_do_not_start_it_alone...` | 5 s for 60 s would miss a node that names the obstacle and later starts all the same. It waits 60 s again, and keeps the check of the obstacle |
| `test_if_they_never_stopped...` | Its last start had the lost voters first, where it had the survivors. Both orders run now |
| `test_disks_that_return_after_their_old_images...` | Salvage is the contract, and every record is still checked, in one dataset or the other. But the limit had become 60 s. The offer must come within 20 s again |
| `test_records_that_were_recoded...` | Hiding all holders but one is back as a case. Those disks return before the agreement, since only then may their segments be applied. The narrower case returns after it |
| `test_a_friends_late_values_come_back...[2-False]` | It had no successor. `test_before_the_agreement_a_friends_values...` has its assertions |
| `test_an_old_disk_holds_up_no_restore...` | It was allowed to fail, so the wait was stricter than the assertion. But it took 90 s and any node. It asks node 0 within 60 s again |
| `test_a_seat_goes_back...` | Five voters must follow again. That a restart moves no seat was allowed to fail, and was never promised |
| `Homes.NewNodesThatHoldLittle...`, `ManyBursts...` | Two tests of `Deal` have their sizes and limits. Heavy bursts no longer stay whole, by design, so only their sharing is checked |

### As strict

| Test | Why |
|---|---|
| `test_lost_voters.py`, 13 nodes for 8 | Three of eight may no longer declare five lost: a start needs six, as `test_cold_start.py` checks. Thirteen is the least where the others suffice |
| The same, a pause for a restart | Restarted, the lost voters now stay down, which the first test above requires. Only voters that never stopped can still have a history of their own. The assertions stand |
| `test_stale_disks.py`, the two xfails | They checked only that a bug was there. The contract now says that a late removal is listed and that such values are named, and two tests require that |
| `test_the_move_waits_for_finalise` | It went with its guard, which kept the way back open to 0.7.0, whose nodes refuse etcd 3.5. 0.8.0 accepts it, and an upgrade from earlier ones can't be undone |
| `analysts.py` | It used to record one refusal in place of an answer. Now it names the veto and must get an answer, the same with skims as without |
| `live_times.py`, `harsh.py` | They declare what the contracts ask for, and the checker is the same. While releases are mixed, `harsh.py` trusts numbers, since 0.8.0 takes no key |
| `DoorTest.AGatewayThatHasNeverSearched...` | `OtherGatewaysSearchesCount...` refuses at a gateway that has heard from nobody. That one full node shuts nobody out is the new design, and has its tests |

### Still looser

`DoorTest.TheBusiestNodesRoomIsNotGivenToAllWhoAskAtOnce` has no successor, since the door no longer does that: it charged each search's expected work at once.
Until their calls reach the nodes, searches are now bounded only in number, 100 a gateway and 16 a user, however dear they are. That can cost time, but no answer.

### Planted bugs

The search has 15 again. Each new one was built, and `search_test` failed within 3 s. Without them the same tests pass.

| Bug | Caught by |
|---|---|
| Reads past the watermark | `Layers` |
| Takes a pair past its window's end; misses the end of the segment before | `EdgeCases` |
| Misses a veto at its window's end | **At first by neither of those.** `Layers` compares two paths that share the line, and no edge case had a veto there. Now one has |
| A skim lacks the partners of the segment before, what precedes a pair, or the partners in a crowd | `Skims.ChangeNoAnswer...` |

`seeks_a_window_late` had lost its line, so `test_planted.py` failed. It has a new one, and `Scans` catches it.

### How the tests run

Nothing that changed from `d2f741bb` to `ed5d010b` drops a test, a seed or an assertion. More shards run the same tests, a stage that meets the new deadline fails, and a node's crash now fails its test.
The simulated network still loses requests and replies, and a simulated disk still keeps only what was synced.
One thing checks a little less: ASan's stand-in stacks have a sixteenth of the room. So a frame is used again sooner, and a use long after a function's return can be missed.

Two tests changed later. `test_metrics_count_a_failed_machine...` now scrapes a node that it has not paused, and is as strict.
`test_a_running_cluster_gains_disks...` pulls a disk of any node that uses both, in place of node 0. It could then wipe that very node, which would hide a failed repair. It wipes two others again.

### The long trials

`skims` found no violation. With a load average of up to 270, its slowest search under overload took 101 s, and ingest stalled for 53 s. At about 100, with later changes to the door, they were 12 s and 6 s, again without a violation. It has not run on a quiet machine.

`upgrade` found 49, all of one kind: live time was refused before `finalise`, as the changelog says it is. The trial had not followed that contract.
It is changed, and [a fourth reader](#a-fourth-reader) has checked that. Just those two refusals pass, and only for a call that began before `finalise` returned. An answer before `finalise` is now a violation, and conversion must end.
Its seed, faults and workload are the same. It then found none, and at least 916,035 rows were converted.

## A fourth reader

This reader wrote none of the product, and none of the restorations. The verdicts come from the differences to `d7885fde`. `eventually` and the probes that both use are unchanged.

| Restored test | Verdict |
|---|---|
| `test_they_do_not_start_it_alone...` | Stricter. It has the 60 s, is no longer allowed to fail, and asks every node for the users and the tag |
| `test_if_they_never_stopped...` | As strict. The old order is one of its two |
| `test_disks_that_return_after_their_old_images...` | As strict about the records. **Looser in time:** the 20 s were for the records, and are now for the offer. The dataset then has 60 s more, after an agreement that 0.8.0 did not need |
| `test_records_that_were_recoded...` | As strict. "Before agreeing" hides the same disks, and has the same assertions |
| `test_before_the_agreement_a_friends_values...` | As strict: the same two assertions |
| `test_an_old_disk_holds_up_no_restore...` | Stricter: node 0 within 60 s, and no longer allowed to fail |
| `test_a_seat_goes_back...` | Stricter: it names the five voters. The old one did not even give the small node one core, since the setting was in the wrong table |
| The two tests of `Deal` | The same sizes and limits, on **slightly easier data**: four copies for three, and no short segments |

**The upgrade trial's change is right.** The two refusals are the changelog's contract, they are excused only for live time and only until `finalise` returns, and every other check stands. Its reprocessings trust numbers until then, since 0.8.0 takes no key, and the checker still compares each record.
It had two ways to pass on nothing. No segment counts as old before `finalise`, so "none is left" could hold without a conversion, and no live time had to be answered at all.
Now syncs are slow from `finalise` until the power fails, rows must be waiting as the faults begin, and a live time must have been compared.

**The door's old promise stands only in part.** The manual promises a refusal where a search would wait long, and no longer that work is charged before it arrives.
`DoorTest.TheRoomThatOneSearchTakesIsNotGivenToThoseWhoAskNext` holds what stands: of 50 users who ask in turn, with 0.4 s of work each, three get in. With twice the door's limit it fails.
Those who ask within the same moment are still bounded only in number.

## A fifth reader

This reader wrote none of the product, and read the changes since `1f23bc50`. No seed or limit changed.

| Test | Verdict |
|---|---|
| The upgrade trial | Stricter. Rows must await conversion as the faults begin, and a live time must have been compared. The slow syncs add a fault, and the power cut ends it |
| The restores' trial, and `check` | Stricter: they run the old checker and then the new ones. All eight rounds are still the default. The whole check draws three |
| `checker.py` | As strict. Only new kinds of call may now be refused |
| `workload.py`, `live_writer.py`, `network.py`, `schedule.py` | As strict. The old trials send the same tables, and draw the same faults |
| `WideScatterTest`, `Scheduler.OfManyLongSearches...`, a planted bug that moved | As strict. The first also checks each call's request |
| `DoorTest.AWaitThatNoNodeSeesShutsOut...` | **It was looser.** Its successor checked a sum of waits, and no test saw the door refuse for it. It is back with its assertions. It now has two users who wait, since by design one user's waits no longer shut out another |

The fourth reader's two are restored, and pass:

- `test_disks_that_return_after_their_old_images...` has 20 s for the offer, the agreement and the dataset together.
- The two tests of `Deal`, and the limits on a node's share, have three copies and short segments again. Two limits that 0.8.0 did not have keep their four copies of full segments. On the old data they fail: 23% of the segments leave home where 20% may, and with four segments a node the busiest has 1.32 shares where it may have 1.25.

That reader made these three restorations, which only tighten, and another has read their differences and agrees.
