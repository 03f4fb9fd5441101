# One slow disk kept the catalog from starting after a power cut

**Found by** the tester of the core.

**Showed as** no quorum for as long as one waited, with six healthy voters of seven. A rack had lost power a moment before the rest, and one node of the rest came back with syncs of 2 s.

**Cause.** A cold start runs a bare quorum of the furthest logs, so that nobody who lacks a commit can be elected. That makes each of them indispensable, and every try chose the same.

**Fix.** After a try that elected nobody, as many members start as is safe: each quorum of them must have one that is sure to hold every commit, and one that is sure to know the latest term.
The second try takes only those that tie with the furthest for sure, and so risks nothing. Later ones take those that the fault model vouches for. Where only some may start, slow disks
come last and the others take turns. A member whose log has an earlier membership stays out, since it would count another quorum.

**Left open.** Of five voters only the furthest is sure to hold every commit, and of six or seven the furthest two. If just those are too slow to be elected, starting without them
could lose a commit that two old disks have forgotten. The status then names them, and `declare-lost` goes on through a recovery.
A longer election timeout for them was dropped on paper: they would be elected, but each change of members would then time out, and a catalog with a leader refuses `declare-lost`.

**Cost.** None for a start that works. From the third try on, a commit can be lost if more than two disks are old, which the first try would have kept.

**Tests.** `test_a_member_that_cannot_vote_does_not_keep_the_others_from_starting`; `StartPlan.DoesNotRestOnABareQuorumTwice`; `StartPlan.NoQuorumWithoutACommitCanEverRun`, now over four tries.
`test_the_voters_start_though_the_furthest_cannot_vote` is expected to fail for five voters. [Nine have no such gap](cold-start-without-two.md).
