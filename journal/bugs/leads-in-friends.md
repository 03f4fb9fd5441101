# Three leads in friends

From the leads that the testers of 0.8 left. All came from reading.

**Values on reused numbers, if live batches are simply lost.** It does not happen. The test removes a batch's objects from every disk and keeps the friend's. The recovery brings back the values without their events, and the writer uses the numbers again.
The search is refused, live and closed, since `Following::follows` asks [`may_be_of_lost_batches`](late-friend-on-other-events.md) in any restored catalog, whether or not a disk is late. Without a restore a lost batch stays in the catalog.
What that entry says of additions by 0.7.0, which kept no appender, holds here too. Test: `tests/friends/test_lost_batches.py`.

**Rows that resume on the other release mix both rules for nulls.** Real. `RevisedRules` keeps a gateway's slices to its own release, but a cursor goes to any gateway, as do the parts of a large result.
A batch now says if its search uses such a rule. Once its cursor has moved, the client passes over gateways that say otherwise. If none is left, the search fails after `timeout`, and says to repeat it.
The client of 0.7.0 can still mix them while a node runs 0.7.0, whose own answer is wrong too. A mark in the cursor would not stop it, since clients make the cursors of parts themselves.
Test: `test_rows_resume_only_under_the_rule_for_nulls_that_they_began_with`. `test_so_they_do_for_the_old_client` is expected to fail: it got 1,957,462 rows, where the rules give 1,999,000 or 1,000,000.

**The message for a friend's `trim`.** A trim is a reprocessing, so it was refused as one that brings events. It now says to trim the events, which the friend follows. Test: `test_a_friend_is_not_trimmed_but_its_events_are`.
