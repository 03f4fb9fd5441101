# A fast clock during a restore can keep a later catalog from starting (open)

**Found by** the tester of the catalog's fixes. It is what the fix for an old disk after a second restore leaves.

**How it showed.** Node 0's clock was an hour fast during a restore. After a second restore and a power cut, one voter returned with its disk from between the two. The other four were said to have lost their logs.

**Cause.** `generation_by_clock` in src/etcd/starter.cc trusts one node's clock, and `plan_resuming` lets one report of a higher generation outrank four.

**Fix.** **None has been tried yet.** The median of the founders' clocks would do, or passing over a generation that at most two nodes have.

**Test.** tests/faults/test_restore_clocks.py is expected to fail.
