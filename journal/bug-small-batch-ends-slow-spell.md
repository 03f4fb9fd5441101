# On a slow link, a small append makes the next large one race itself

**Open.** It only costs time.

**Found by** a tester of the [fix that ends a slow spell](bug-slow-spell-holds-slow-node.md), which caused it.

**How it shows.** At 500 kB/s, appends of 3 MB take 6.4 s each. With an empty one between each two they take about 15 s, and send 2.2 times their bytes. `submit` is hardly affected.

**Cause.** Any answer within half a second ends a slow spell, and a small batch is quick on any link.

**Not tried.** Only an answer to a large request could end the spell. But after small appends a large one would then stay with a node that alone is slow, which is the earlier and worse bug.

**Test.** `tests/client/test_slow_link.py`: `test_an_empty_batch_does_not_end_a_slow_spell`, expected to fail.
