# A stretch that was shut between two samples still counted as live

**Found by** the fixer of [changing cuts](changing-cut-still-live.md), as a known issue.

**How it showed.** A table by time let nothing pass for 20 ms, in which 80 events lay. The samples were 100 ms apart, and the live time was given whole.

**Cause.** A node waited for pairs only from evenly spaced moments, and stopped at the first.

**Fix.** It also waits from each moment at which the cut's text says that it changes, until the next (src/search/live_time/time_changes.h): the edges and keys of tables by `time` or by a value that only rises or falls with it, and plain limits on those.
A run or interval has at most two such waits for each even one. Beyond that it takes the edges beside the values that lie farthest from their table's median, since a value that shuts is mostly extreme.
The gateway drops the time and the pairs that two waits share.

**Still open.** A formula such as `time % 100 ms` lists no edges. With over 8,192 runs or intervals, some have no wait at all. And no data can tell a stretch in which under about 20 pairs are due from chance.

**Cost.** Up to three times the waits, for a table with many edges in time.

**Test.** tests/search/test_shut_cuts.py: `test_a_stretch_that_is_shut_between_two_samples_is_noticed`, and the one after it. `test_a_formula_that_shuts_between_samples_is_noticed` is expected to fail.
