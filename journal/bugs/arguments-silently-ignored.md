# Two arguments did not mean what they said

**Found by** a tester. `sweep(searches, quality=...)` yielded to a search's own key, and `older_than=np.timedelta64(90)` was 90 ns.

**Cause.** Shared arguments were only defaults, and any timedelta passed for having a unit.

**Fix.** Two values for what chooses the data are refused, as is any argument that the one search of a sweep overrides. Letting the argument win would have changed, as silently, programs that give a base search and a list of changes. For them, cuts stay defaults. The bare timedelta is refused.

**Tests.** `test_a_sweep_refuses_two_choices_of_its_data`, and `tests/ingest/test_removal.py`.
