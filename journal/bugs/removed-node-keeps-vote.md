# A removed node kept its vote, and never stopped

**Found by** a tester of this round's fixes.

**Showed as** a node that was removed while cut off, and then ran for ever. It got every commit, and its status told of a lost quorum. Once it was elected, no restarted voter got its seat back.
One without a seat was seated as a learner again and again.

**Cause.** A key is checked only on the calls that its node makes, and Raft also works on those made to it. The node could not read its own removal, and the leader's node knew nothing of revocations.

**Fix.** The leader's node stops a retired node's member, unless the quorum needs it, and then counts that node as dead. If such a member leads, the other voters ask it for the lead.
A node that has been without the catalog for 10 s asks another whether its key counts. It stops once three in a row refuse it, which is more than may have old disks.

**Cost.** During an outage of the catalog, one small call from each node every 10 s.

**Tests.** `test_a_removed_node_that_cannot_call_the_others_loses_its_vote`, `test_a_removed_node_stops_though_it_has_no_connection_left_to_hear_of_it`.
A first version of the former cut all the node's calls, and passed without the fix: its member then lost the leader, and so its seat.
