# Release 0.9.0 at full size

## Questions that only real machines answer

One machine has neither the 10 TB of disk nor the cores. The last run on 499 machines missed every target for traffic, and three fixes came after it: for the repeats of wide searches, for a fetch's hedges, and for the whole tables that `explain` sent to every node. None has run at this size.

1. Do they hold? Are calls still repeated, does a fetch still read its records 1.5 times, and does any node die under five mixed searches a second?
2. What is each figure of the targets' table on this build, with 95 billion entries? What are the highest standard and mixed rates at which all finish?
3. In which functions does a node spend a standard and an off-time search, and what holds up the last machine?

The smallest cluster whose disks hold it is 499 machines of one core, with three copies. It is held for an hour at most.
