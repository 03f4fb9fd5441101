# A recalibration was taken for a swap

**Found by** the tester of [the fix to keys](key-from-the-rows-order.md), which caused it. It was never released.

New gains changed which of two events of one time had `is_seed`. The reprocessing was refused, and neither cure fitted.

**Cause.** A rank changes only by trades, and the positions that stayed put in the same rows counted for nothing.

**Fix.** An integer's trade does not count if the floating-point columns that the events of its time have kept tell the event from the others. Without such a column, the refusal names a cure that keeps records and friends: reprocess once without the rank, and then with it.

**Cost.** Floating-point columns of tied events are hashed twice. [The decision](../decisions/sets-of-numberings.md#what-no-rule-can-show) says which swap passes now.

**Test.** The two `test_a_rank_…` in tests/friends/test_other_events.py.
