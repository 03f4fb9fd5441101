# A test of rebalancing failed by chance

T9. **Found by** the project's CI, which refused the third part of 0.8 for it: `Capacity.GuidesRebalancing` left a node with 294 slots, and wanted 295 of its share of 300.

**Cause.** It failed under TSan, which suggested a race, but it has one thread. `Rebalancer::choose` draws each move. A node holds one slot of a volume at most, so the second large node can run out of moves:
every volume of the nodes that still have too much already has a slot on it. How short it ends is chance, and 295 was a guess. The product is right: it starts no move for a node with over 85% of its share.

| Slots of that node, in 5,000 runs | 290 | 291 | 292 | 293 | 294 | 295 to 300 |
|---|---:|---:|---:|---:|---:|---:|
| Runs | 2 | 2 | 10 | 23 | 53 | 4,910 |

CI runs it in three builds, so one run in 19 failed. Repeating whole shards a few times had not shown it. Repeating each quick test thousands of times does so at once.

**Fix.** A lower bound would be another guess, and a seed would test one order of moves. The test now asserts what holds for every order: no other node is below its share at all, where it had allowed 5 slots,
and that node is short only if no move is left to it. It also runs with volumes of one slot, where that means exact shares. It passed 5,000 runs of 5,000.
It fails if sizes are ignored, if a node stops at 85%, or if it takes from nodes that have no more than their share.

**Cost.** None.

## The same mistake in Python

`test_the_audit_checks_counts_of_drawn_searches` wants some row to be compared, from about 20 searches that are drawn anew each time. Twelve runs compared 7 to 53 rows, so none was within reach of chance.
It now draws about 80, which compared 39 to 136. Both benchmarks of `test_drawn.py` also drew a fresh seed for their data, so a failure could not have been repeated. They now name one.
