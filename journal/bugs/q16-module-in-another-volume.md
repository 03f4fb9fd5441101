# A module got the live time of a place where it has no event

**Found by** the tester of analyses.

**How it showed.** With the first module's `volume`, the second got 79 Hz for a true 259.

**Cause.** If no event in the volume passed a cut, nothing seemed amiss.

**Fix.** The events beside the volume are sampled too. A cut that passes ten times fewer inside than there is refused. It changes
the plan, so it waits for `finalise`.

**What failed or was turned down.** Refusing whenever events pass outside would refuse the option's main use, where singles lie
everywhere and pairs only in the target.

**Cost.** None.

**Test.** tests/search/test_live_time_places.py: `test_a_volume_must_hold_the_events_that_pass`.
