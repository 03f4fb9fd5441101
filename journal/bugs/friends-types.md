# A friend's values and their types

D1, J1 and M7 of the list for 0.8. **Found by** a test of friends.

**How it showed.** After one float32 was corrected with a Python number, half of the column read as null. Erasing an integer with `None` made its column float64. Under `set` a null became NaN.
A uint64 and then -1 were both taken, and searches refused.

**Cause.** The reader zipped validity with values that it had not widened. Each search took the common type of all parts, with values or without. `set` was a load's, which has no nulls.

**Fix.** The reader visits each part in its own type. An addition records each column's type and four traits of its values, and its commit joins those of all runs, as a revert does.
For versions of 0.7.0 the traits are read, where the parts differ in type. A step computes whole rows exactly, and rows with a null as a cut would.
The client had the same mistake: an empty column of one file made another file's integers floats.

**Options that were left.** Refusing by types alone would refuse small uint64s beside -1. Traits for each part would refuse the call that replaces the one large value.
Making a step null whenever an input is would break `where(isnan(psd), 0, psd)`.

**Cost.** An addition reads its signed and 64-bit integer columns back. Nodes send values without types, so beside a node of 0.7.0 a friend whose type changed is refused, by a mark in the join's name.

**Tests.** tests/friends/test_types.py and tests/formats/test_friends.py.
