# Voters that were declared lost, but never stopped, took the catalog back

Two leads of the list for 0.8, **found by** reading: such a voter is not fenced, and `Client::discover` believes any member's list.

**Showed as** two failures, once the lost machines were paused instead of killed, and woke after the declaration.

| Lost | Outcome |
|---|---|
| Two of five, with more elections and commits | No quorum after 90 s |
| Five of eight, who had become all the voters | A survivor answered from their history, without the user that it had added since |

**Cause.** The two histories share the cluster's id, and their terms and indexes. The lost members kept their seats, so etcd listened to them. A node took any list of members that showed no *new* declaration.

**Fix.**

- The leader's node first removes every seat whose member missed the declaration and may be running. etcd refuses a removed member. No node serves before that is done.
- If fewer than five would remain, the seat goes to a member that never runs. So a commit still needs three disks, and the node rejoins as after a restart.
- A node refuses a member that it does not know, and whose list lacks its declaration.
- The leader's node erases unseated members of the given-up history, on any node that answers. A returned node's stale log used to stay for good.

| Turned down | |
|---|---|
| A member that is long without a leader stops itself | A paused one would not, and each split would cost the minority its copies |
| Only remove the seats | Three voters commit on two disks, and one that restarts could never rejoin |
| Only park the seats | The lost members still dial the others |

**A failed try.** The new seat first had its node's true address. The survivors dialled it, were told by the other history that they had been removed, and all three ended. It is now parked.

**Left.** A lost member that returns in the second between the election and its removal can still disturb etcd. No node serves by then. A leader of 0.7.0 fences nobody.

**Cost.** A lost voter's log counts as wiped in a later cold start, even if it held nothing more. After a declaration or a restore, each new leader's node asks every node once, and those that are away every second.

**Tests.** `test_voters_whose_members_never_stopped_...` and `test_they_are_stopped_if_they_ran_on_with_a_quorum_of_their_own`.
