# The p99 of standard searches on hundreds of machines

## Questions that only real machines answer

One machine has no round trips, no stolen time, and not a core for each of 60 nodes at 50 searches a second.

1. On 64 machines, the fewest with heads and with three bursts, each with its share of a billion entries: which node ends a slow search, and why? What do paused machines cost?
2. On 240, with a billion entries: do the targets hold?
