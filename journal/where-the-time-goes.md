# Where the time goes at full size

## Questions that only real machines answer

This release's pipeline, format 7, homes by hash and probation have run only as processes on one machine, which has neither the 10 TB of disk nor the cores.

1. **Twelve machines of one core and 4 GiB, each with its true share** (190 million entries of `harsh`). Does that fit the disk and the memory, and how fast does it load?
   What do a standard and a mixed search cost a node, warm and cold, and in which functions? Can the full size finish?
2. **About 500 such machines, with 95 billion entries.** How long do the load, the brief's own job and the analysts' searches take beside their limits, and what holds up the last machine?
   At what rate does it break, and how? Does the tail hold with paused, slow, cut-off and destroyed machines, and after a power loss?
