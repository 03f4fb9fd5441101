# `add_columns` gave each score to the next event

From the list for 0.9.0, B32. A job scored the records of one snapshot while the run was numbered afresh, and added its table to "main".

**Cause.** Every other look-up by number asked where the table came from. `add_columns` did not.

**Fix.** `require_events_of` runs for each table. Its snapshot must agree with `of`, and in a renumbered run its times must not be those of other events. If `of` names no snapshot, a renumbered run's rows pass only as they would in `events=`.

**Cost.** The client reads `run`, `event` and `time` once more, and looks the events up if there are times. A program that adds bare numbers to a renumbered run must name its snapshot.

**Test.** `tests/friends/test_other_events.py`, and late scores in `tests/ingest/test_drawn_reprocessings.py`.
