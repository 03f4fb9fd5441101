# Friends beside nodes of 0.7.0

V4 and V5 of the round for 0.8. **Found by** a test of rolling upgrades. This round's fixes caused both.

**V5, a wrong answer.** This release reprocessed a run twice, and gave dropped numbers to new events. A node of 0.7.0 then put a friend's values on those. It goes by `numbered_by` alone, which every descent passed on.
Now a version that may reuse numbers starts its own numbering. This release looks through that to the first, so a friend from before those numbers still follows.

**V4, a refusal.** A friend whose type the releases settle differently had a mark in its join's name, which the other release refused as bad input. That ended the search.
Such a friend is now one of the `RevisedRules`, so that its slices go to nodes of the gateway's release. So is any whose column came in several types, since 0.7.0 goes by the recorded ones, and any that only this release lets follow a run.
The first try noted that among the checks of names, which a node skips when it is sent only a part of a long scope. It is noted in `plan_search`.

**Cost.** A gateway of 0.7.0 refuses the friend from before the reused numbers too.

**Tests.** tests/faults/test_mixed_friends.py. V5's first passed without the fix, since the one new node refused its slice. It now puts that node back.
