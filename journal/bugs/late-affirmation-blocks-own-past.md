# A late revert that changed nothing kept out the late writes before it

**Found by** the tester of the fix for [forgotten affirmations](affirmed-run-forgotten.md), which had caused it. It was never released.

**How it showed.** Old images hid a restore and such a revert. Nobody wrote, yet when the true disks returned the snapshot had another id, and the review would have dropped a tag.

**Cause.** By reading: the affirmation was entered before the earlier steps of its own history were followed, and then refused them.

**Fix.** None of its own. The tester's case fails on `133282d`, twice of twice, and passes on `f308286` and later, twice of twice. Between them lies `683eef2`, which changed the order in which late histories are followed. That it is the cure was not shown.

**Test.** `TrueDisks.ALateWriteThatChangedNothingLetsItsOwnPastComeBack`, which was written afterwards and never seen to fail.
