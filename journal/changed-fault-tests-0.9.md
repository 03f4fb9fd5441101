# Fault tests that changed for 0.9.0

A fault test may not be loosened. So a second reader, who wrote none of the code, read each change since `ee9cf272` to the tests of faults, the catalog, nodes and the simulation, and to the unit tests of the cluster's parts. The verdicts come from reading, not from runs. No seed changed. New tests are left out.

## Looser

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
