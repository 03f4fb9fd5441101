# Three forms of a changing cut still leave shut time live (open)

**Found by** the tester of the fixes to searches. 0.6.0 has it too, and the fix of [the earlier forms](bug-cut-shuts-time.md) leaves these.

**How it showed.** Rates of 50 and 75 Hz for 100.

| The cut | Cause |
|---|---|
| `prompt.energy + delayed.energy > prompt.least`, with 99 in one run | `own_cut` drops every test that reads both members |
| `lo <= energy <= hi`, where `lo` rises while `hi` falls | `at_any_time` sets all tables to the same rank of their levels, and never tries the pairs that occur |
| `abs(energy - 2.2) < 0.3 - (time - T0) // 300 s` | It knows lookups and conditions on the time, but no arithmetic |

**Fix.** **None has been tried yet.** For the last two, the cut could be tried on each sample's events at the other samples' times, whatever its form. The first needs pairs of sampled events.

**Test.** tests/search/test_live_time_runs.py: `test_a_rate_under_any_cut_that_shuts_for_a_while_is_right_or_refused` is expected to fail.
