# A changing cut can still shut a part of the detector unnoticed (open)

**Found by** the tester of the fixes to live time. It is what the fix of [changing cuts](bug-changing-cut-still-live.md) leaves. 0.6.0 has it too.

**How it showed.** Rates were 13% to 50% low, with no refusal.

| The table shuts | Cause |
|---|---|
| A place, in several runs | `add_slices` makes eighths of the pairs that passed, not of the volume. A part that is often shut has few, so its slice reaches into the open part |
| Tanks, as bins and not keys | `DetectorParts::add` takes only a table's keys |
| Modules, within a tag's `where` | Only the pair's own clauses give parts |

**Fix.** **None has been tried yet.** The parts could be the table's own cells, from every clause that reads it.

**Test.** tests/search/test_shut_cuts.py: `test_a_part_that_is_shut_in_these_ways_is_noticed` is expected to fail.
