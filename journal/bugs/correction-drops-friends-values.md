# A correction dropped a friend's other values

V13 of the list for 0.8. A test of friends found it. 0.7.0 has it too.

**How it showed.** After a reprocessing that the friend does not follow, one value was corrected with `replace=True`. The run's others were dropped without a word. The search, refused until then, found one pair of three.

**Cause.** `replace` means two things: change these values, and start the run afresh. The second asked only that all columns be named.

**The first fix** refused a call that named only some of the events that had values. It also refused the first of several jobs that share a run, and a correction that named a new event too still dropped the others, with a warning.

**Fix.** The call is taken, and the old values stay beside it until each has been given again, if only as a null. Such a version is *pending*. The old version of the events still reads the old values, also after an expiry.
The new one is refused as it was before the call, now with the advice to give the rest or to delete the run. A pending version has no `numbered_by`, so 0.7.0 refuses to search it, and keeps all its parts.

| Option | Why not |
|---|---|
| Merge the old values in, or those whose event kept its time | They may be other events', also within a tie. New candidates would get stale scores beside them |
| Refuse every call that leaves a value out | Jobs could not share a run |
| Keep the old values for the old version, and answer for the new one | That is the one pair of three again |
| Refuse only a search that needs a missing value | Which values a search reads depends on what a node has coded |
| A new option for starting afresh | `delete` is that already |

**What no rule can do.** A correction and a new set of candidates are the very same request, and want different answers. So new candidates that leave an old one out now need the `delete`.
One case keeps the meaning that 0.7.0's manual and tests gave it: the times show that every number with a value is another event's now, and the call names none of them. No old value is then right under its number, and none is corrected.
Those are dropped, with a warning, and stay in the earlier snapshots. The proof is asked of each number, since after a shift of all times a few coincide by chance.
A test of this fix shifted a periodic clock by whole ticks, and all coincided. So the run must also have kept its first and last time.

**Cost.** Each call to a pending run reads the numbers that have been given so far. The proof reads both versions' times and numbers twice.

**Test.** `tests/friends/test_adding_again.py`.
