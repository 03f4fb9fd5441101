# On a slow link, a small append made the next large one race itself

**Found by** a tester of the [fix that ends a slow spell](slow-spell-holds-slow-node.md), which caused it.

**How it showed.** At 500 kB/s, appends of 3 MB took 6.4 s each. With an empty one between each two they took about 15 s, and sent 2.2 times their bytes.

**Cause.** Any answer within half a second ends a slow spell, and a small batch is quick on any link.

**Not tried.** Only an answer to a large request could end the spell. But small appends would then leave a dead node slowly for the rest of the run, and a large one would stay with a node that alone is slow.

**Fix.** The spell ends as before, but the transfer remembers the rate of its last slow request. One that would be slow at that rate starts the spell again, and a quick answer to it drops the rate.
A lone try that moves at under half of it gets a copy, since that may be its node's fault. An append of 3 MB after ten small ones sent 1.55 times its bytes, and now under 1.1 times.

**Cost.** Once the link has recovered, the first large append waits as in a spell before it leaves a dead node.

**Tests.** tests/client/test_slow_link.py: `test_a_large_append_is_sent_once_though_small_ones_were_quick` and `test_a_node_that_is_far_slower_than_the_link_was_is_raced`.
