# A correction dropped a friend's other values

V13 of the list for 0.8. A test of friends found it. 0.7.0 has it too.

**How it showed.** After a reprocessing that the friend does not follow, one value was corrected with `replace=True`. The run's others were dropped without a word. The search, refused until then, found one pair of three.

**Cause.** `replace` means two things: change these values, and start the run afresh. The second asked only that all columns be named.

**Fix.** Before a run starts afresh, `coverage_of` counts the events that the new version has, that have a value, and that the call leaves out.
If there are any, and in the runs that start afresh the call names no event that had no row, it reads exactly as a correction, and is refused. The advice is to give the rest, if only as nulls, or to delete the run first.
Any other call starts afresh as the manual says, and warns of what it dropped.

| Option | Why not |
|---|---|
| Keep the other values | They may be other events' |
| Refuse whenever a value is left out, or if there are fewer rows | Scoring the new version's candidates is the documented way, and nearly always does that in some run |
| Only warn | The values would still be gone |
| A new option for starting afresh | Every program that follows the manual would be refused |

**What no rule can do.** A correction, a strictly smaller set of candidates, and the first of several jobs that share a run are the very same request. The last two are now refused too, and must delete the run first.
A correction that also names a new event is the same request as new candidates. It drops the others, with the warning, and `revert` brings them back.

**Cost.** A fresh start reads the old parts once.

**Test.** `tests/friends/test_adding_again.py`.
