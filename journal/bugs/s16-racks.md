# Copies stayed in one rack after an outage

**Found by** the tester of leads. A rack came back, and many volumes kept two of three copies in another.

**Cause.** Rebalancing looked only at bytes.

**Fix.** Before it looks at bytes, a node takes any slot that is more crowded where it is than it would be here. The claim checks that again, since two nodes may each move a slot of one volume.

**Cost.** Those slots are copied once more.

**Tests.** `Placement.CopiesSpreadAgainOnceARackIsBack`.
