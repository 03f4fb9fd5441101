# Are these the same events?

In 0.7.0 [a rule](saved-time.md) replaced these checks of a reprocessing.

A reprocessing without `raw` passes records on by event number. Three rows in reverse order under `event = row` got each
other's records, and every checksum passed. The only other thing that both versions know of an event is its time, and a
reprocessing may rightly change that too.

| Option | |
|---|---|
| Times must be equal | Refuses every correction of time. |
| Match by time | The same, and fails on ties. |
| Bound each event's shift | A leap second is larger than a slip by one row. |
| The order must stay | Misses a slip by one row, which keeps it. Refuses a correction of nanoseconds to a close pair. |
| Refuse an event that lands on another's time | A day at 1 kHz has 86 million events, and a shift puts one in a million on a stored time by chance. |
| Compare the gaps between neighbours, and ask whether all moved events land on stored times | Chosen. |

**Gaps.** A shift or drift keeps them. After a slip, an event's old and new gaps are independent, and for random times about
every second one changes by over half of the larger of itself and the mean. One such break is what a mended jump of the clock looks like, so
it takes two within 16 gaps. The bound scales with the run, so it needs no knowledge of the detector.

**Crossings.** Two events that trade places break nothing if they are close. They are refused if their gap changes by over 10 us and by
over a thousand times the other gaps' mean change, or by half the mean gap. The 10 us leave room for time of flight in a few events
while all others stay.

**Landing on stored times.** This finds what gaps can't: a slip in a pulser's even times, and the swap of two events a
nanosecond apart. It needs no bound. A true shift by one pulse passes, since its last event lands beyond the run. After a true correction
the first moved event settles the question, which costs one read of 65,536 rows.

Each stored version is its own witness, since events that come back from an older one missed the corrections in between.

Not found: swaps among equal times; swaps closer than the corrections; and a slip in even times together with a correction, which only
the count under `event = row` shows. The bounds are reasoned, not fitted. `tests/ingest/test_reprocessing.py` has 16 corrections
that must pass and 10 mistakes that must not.

## Dropping

Two rows of a new column replaced a run of 1,000 events. Columns must now be named to be dropped, so that consent for one does not
cover the next. For events the bound is half, not a tenth: one file out of three is a likely mistake, and the run would keep its whole
declared live time. A dry run reports such a run instead of failing, since the client also rehearses parts of a run, and since
seeing the change is its purpose.

## Events that their times can't tell apart

Two modules trigger on one tick, a new file lists them in the other order, and under `event = row` each got the other's record.

| Option | |
|---|---|
| Refuse every tie | Refuses most runs of a coarse clock, even with the DAQ's own numbers. |
| Refuse ties under `row` | Right, but a recalibration of such a run would always need `trust_numbers`, which lifts every check. |
| The same, unless an unchanged column differs between the two | Chosen. |

"Tie" includes any stored gap up to the largest change of a gap that did not break: corrections of that size can reorder the rows. Each event is held against
all earlier ones up to the first that is alike, since modules 1, 2, 1 differ pair by pair and may still have swapped. Only events within a sixteenth of the
mean gap of a neighbour have their columns compared, about one in eight; the others count as alike, which errs toward refusing.
A column that rises with the numbers tells nothing: the first version
believed a copy of `row`. A file's own numbers are its word, and are doubted only where tied events have taken each other's values.

## The same question in a fetch

A saved result, fetched on a snapshot that was numbered afresh, got 86 wrong records of 88. Equal times as the test would refuse every correction of time, and
the gaps' test above needs more than the one or two events of a small table. So an event passes if no other is nearer to the table's time. A result also names its
snapshot, which knows its records even if `columns` left the addresses out: the same length and checksum excuse any shift, and another record forbids a tie.

A time settles rounded numbers too. Without one, the old bound (exact numbers look so round once in a million) let a few rounded numbers through. Now any
table whose numbers could all be rounded is refused. The price: a lone exact number between 2^24 and 2^25 is refused every second time, until a time or `trust_numbers` is given.

## The rules in 0.5.0, moved from the manual

The saved times show whether the numbers are the same. A constant shift, a drift, a mended jump of the clock, and corrections
of single events that are small beside the mean gap between events all pass. The numbers are doubted if:

- the gaps between neighbours change by much of their length at several places close together, or two events that are far apart change order;
- every event whose time changes lands on the very time of another;
- fewer than half of the events have a saved number;
- events of one time have each other's values in a column, and no unchanged column says otherwise;
- `event` is made from `row`, which counts through the whole upload, and a run's first number or count of events changes.
  A dry run sees only the count;
- `event` is made from `row`, and two events have the same time, or are closer than the corrections are large. An unchanged column
  that differs between them, such as `module` but no count of the rows, clears the doubt.
