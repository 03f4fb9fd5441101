# Leads in the catalog and upgrades

Testers of 0.8 had left these, most from reading. A fixer tried each.

| Lead | What happened | Fix and cost | Test |
|---|---|---|---|
| A running voter's log is never scrubbed | Rot stayed until a power cut needed the log | Each node reads its log from the disk, in a 2,000th of its time. The leader's node replaces a damaged member while the quorum can spare it, so even five rotten logs heal. A zeroed sector looks like the log's end, so that must reach what was committed at the scrub before | `test_logs_that_rot_are_replaced_before_a_power_cut_needs_them` |
| The voters shrink after a cold start | Those who waited over 5 s for their turn to rejoin were all dropped. After a second power cut, nine machines did not start without two | With nine seats they are renewed one by one, since their logs still count. Meanwhile the quorum stays at five, so one more failure may cost a cold start | `test_nine_machines_do_so_again_while_voters_are_still_rejoining` |
| `declare-lost` counts the earlier voters | It was refused until anything else had been committed. etcd syncs the committed index only with a later entry, and would indeed start with the earlier voters | An empty commit follows each change of the voters | `test_the_voters_from_before_a_seat_moved_do_not_count` |
| `finalise 0.8.0` passes beside 0.7.0 | It did, since only levels were compared. And the status advised `finalise 0.7.0`, which a node of 0.8.0 refused | It takes any release that a member runs at this level, unless another runs an earlier one | `UpgradeTest.OfReleasesThatShareALevel...` |
| A power cut finds a parked seat | Harmless, even with two other disks wiped. But if the quorum needs that voter, and it is further behind than the logs reach, nobody can send it a database, or commit its unparking | **Open.** The status names it, and advises a restore. Parking is needed since a joiner must resolve every name, and etcd sends databases only to a member's listed address | `test_parked_seats.py`, with an expected failure |

**The second fix had a flaw** (Q2-1), which its tester found. Two nodes that couldn't join took turns as the spare, so a restarted voter's seat was never renewed. One whose last try failed now waits for that:
`test_nodes_that_cannot_join_do_not_keep_a_restarted_voter_out`.

## Those that stay as they are

- **The voters shrink in a rack's outage.** That is promised, and lets six that are left bear two more failures. A cold start then [needs those, less one](staggered-power-cut.md).
- **A former voter's list of members.** A member without a leader refuses to give it, and a learner always does. A stale list only chooses whom to ask: each of those must itself be a voter with a leader.
  A list of [another history](lost-voters-not-fenced.md) did harm, and is now refused.
- **A friend's late tag comes back after what it held has expired.** It does, and keeps the friend's own snapshot. A search of the expired events is refused, and so is one of others with their numbers.
  Dropping the tag would only lose more. `test_a_friends_late_tag_gives_no_wrong_answer_once_its_events_have_expired` passed without any change.
- **X8, a restart moves a seat to a small machine.** It repeats on six nodes: `test_a_restart_moves_no_seat_to_a_smaller_machine` is expected to fail. A seat must move after 5 s, and nothing ranks machines by their cores to move it back. It costs only speed.
- **X7, a search that had not ended after 50 s** at 95 billion entries. Its logs are lost, it ran on a patch that never landed, and nobody knows which search it was. One machine can't repeat it, so it has no test.
- **A retried `open_run` that is fenced has fenced its predecessor.** Its first try did get in, and the later writer would have fenced that one anyway. Only read, not run. The protocol's page now says when a repeat is a conflict.
- **In a flood, starved voters lose their seats.** One that answers no survey for 5 s looks paused, and is then promised to lose it. Only read, not run.

## Found late, and open

0.7.0 has them all, and none loses data.

| Found by | Showed as | Cause |
|---|---|---|
| A tester of the operator's tools | `declare-lost` of a running node ends well beside a leader, and does nothing | `Starter::declare_lost` returns before that check. `test_a_running_node_is_not_declared_lost_beside_a_leader` is expected to fail |
| The same | An emptied node with this cluster's keys and another cluster id gets a vote | `Steward::hear_from` compares no id. `test_an_emptied_node_with_another_cluster_id_gets_no_vote` is expected to fail |
| A tester of the core | A load of one row waits 12 s or more for each of two slow disks | A load starts with the patience of a fourth try, which [cut the stored bytes from 1.78 to 1.47 times](../measurements/raw-limits.md#stored-bytes). `test_loads_go_round_two_slow_disks` is expected to fail |
