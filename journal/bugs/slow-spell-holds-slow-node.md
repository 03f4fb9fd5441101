# After a slow spell, an append stayed with one slow node

**Found by** the tester of the fix for [slow links](slow-link-races-itself.md), which had caused it.

**How it showed.** The link was slow for one append and then fast again, but for the path to one node. The next append to that node had not ended after 85 s. 0.6.1 took 25 s.

**Cause.** A spell lasted for eight quick answers, and no try that moves is raced in it. And the patience learnt in the spell was so long that a lone try was taken for a slow link before any other node had been asked.

**Fix.** An answer within half a second ends the spell. A lone try gets one copy before the link is judged slow. That append now takes 3.7 s.

**What failed.** Ending the spell alone changed nothing. Ending it at any answer within 3.5 s failed `test_batches_do_not_starve_each_other` once in 15 runs, whose batches take 3.2 s; the message was not kept.

**Cost.** One more copy, for 2 s, at the start of a spell. During a spell a node that is slower still is not left, and where each node's path is slow by itself a fetch took 53 s for 29.

**Test.** tests/client/test_slow_link.py: `test_a_quick_answer_ends_a_slow_spell_so_that_a_slow_node_is_raced_again`. The copy of a lone try is shown only by the tester's case, which needs root.
