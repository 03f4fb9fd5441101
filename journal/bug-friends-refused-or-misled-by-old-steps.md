# Friends refused after a drift, and misjudged after steps of 0.7.0

**This fix did not land, and the bugs are open.** It is in [a patch](../experiments/friends/ties-drifts-and-old-steps.patch) on `2cab26d4`. A test of it found this:

- With a sparse `raw`, a dropped event and numbers by row, a friend followed onto 1,499 neighbours if any unchanged column came from the row, such as a seeded split. `Drift::settles` took any change of shift, though each new time was another number's saved time.
- After 0.7.0 had reused dropped numbers, any times passed for a drift. Where the events may have changed, one shift should be demanded for all.
- `compare_versions` stored "not sure" as "other events", and so refused friends that are right without the patch.

The first two turn refusals into wrong answers, which is worse than the bugs.

F1 and F3 of the round for 0.8. **Found by** the fixer and the tester of [E4 and E5](bug-friends-follow-events.md), whose fix caused F3.

**How it showed.** After a reprocessing with a sparse `raw` and drifting times, friends were refused. So they were if 0.7.0 had changed the number of events with such a `raw`, or lost and then gained events.
And they still followed its renumberings that kept the count, or whose middle version it had freed.

**Cause.** An event without a record had to move exactly as far as one with a record. Steps of 0.7.0 were guessed from counts.

**Fix.** `Drift` carries the shift from a known record from neighbour to neighbour. Its greatest change, d, says how well saved times are known, and events within 2d must differ in a record or an unchanged column.
A slip makes d as long as a gap, so it puts itself in doubt, and no constant is needed.

Where the catalog has only a guess, `compare_versions` feeds one stored version to the same `Inheritance` that judges an upload. That happens when a search reaches the run, not when the friend is joined, so a run out of scope costs nothing.
The verdict is kept in the catalog, and `expire` makes those that friends need before it frees the evidence.

| Left | Why |
|---|---|
| A verdict in each node's memory | After an expiry, nodes would differ, and a refused friend would follow again |
| Give old versions a `Descent` | It can't say "lost some and gained others, rightly", and versions would change under a recovery |
| Compare only the two ends | A later step may have had `saved_time`, which is not stored |

**What has no fix.** If 0.7.0 freed the version that the friend was added to, only digests are left of it, and a friend stores no times. A trim and a calibration then leave the same kind of record as a trim and a reuse. The friend follows, as in 0.7.0.
A restore without a backup loses the verdicts, and those whose versions are gone are then guessed again.

**Cost.** One reading of both indexes for each such pair, in the planning of the first search, one pair at a time on a node. It was not timed on large runs. `expire` fails, retryably, while such a version is out of reach. Verdicts are never deleted.

**Tests.** tests/friends/test_drift.py, tests/faults/test_mixed_friends.py and tests/formats/test_friends.py.
