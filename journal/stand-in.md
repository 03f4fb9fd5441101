# The stand-in on real machines

## The questions

One machine has one disk, and no room for 6 TB. [Modelled disks](counted-fetches.md) have no file system, cache or scrub.

1. On twelve machines of one core, the fewest that use the code: what do the devices count for today's fetches, and how long do those take?
   How fast does one core load whole records, and how full can its disks get? That sizes the second run.
2. On the fewest machines that hold 6 TB: do 50 jobs get 200,000 records at the disks' limit, also under faults, and how long does the rebuild of two machines take?
