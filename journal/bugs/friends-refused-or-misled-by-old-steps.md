# Friends refused after a drift, and misjudged after steps of 0.7.0

F1 and F3 of the round for 0.8. **Found by** the fixer and the tester of [E4 and E5](friends-follow-events.md), whose fix caused F3.

**How it showed.** After a reprocessing with a sparse `raw` and drifting times, friends were refused. And they still followed a renumbering by 0.7.0 with such a `raw`, if it kept the count.

**Cause.** An event without a record had to move exactly as far as one with a record. Steps of 0.7.0 were guessed from counts.

## The first fix did not land

It carried any shift from neighbour to neighbour, if an unchanged column told near events apart. And it fed 0.7.0's stored versions to the same rule. A tester found this:

- With a dropped event and numbers by row, a friend followed onto 1,499 neighbours if any unchanged column came from the row, such as a seeded split.
- After 0.7.0 had reused dropped numbers, any times passed for a drift.
- "Not sure" was stored as "other events", which refused friends that had been right.

The first two turned refusals into wrong answers. The mistake was one rule for two questions. To follow where a friend was refused needs a proof of the same events. To refuse where it followed needs a proof of others.

## The second fix

**`Drift`** takes only times that lie on one straight line over the saved ones, but for rounding, with at least one event known by its record. That is as exact as the plain shift that was taken before. No column has a say.

**`have_slipped`** looks at the events that have left their saved times, less the shift of the last known record. Over three in four must lie exactly where another was saved, and have that one's gap and not their own.
In a pulser's run the gaps say nothing, and a clock may jump by whole periods. There the event must have all the other's values.

That happens when a search or an addition reaches the run, so a run out of scope costs nothing. The verdict is kept in the catalog, and `expire` makes those that friends need before it frees the evidence. It can only cut a version off from its `Pedigree`.

**`events=result`** was refused after a shift with `trust_numbers`, since other events were then nearer to the old times. The client now takes an event that has moved just as far as both ends of its run, unless another lies exactly at its old time.
A draft counted only rivals that were not picked themselves, and so took a pulser that had lost its first event.

A tester of the second fix found two narrow ways in which a refusal had become a wrong answer. Both are closed:

- A neighbour 1 or 2 ns later, which had taken a lost event's number, passed for rounding. A drift is now refused if the run both lost events and had two that close.
- `events=` took a shifted pulser that had lost its first event, even with other records, and shifted ties that had traded. A shift now vouches only for an event without a record or a tie, in a run whose length shows that it is not evenly spaced.

| Left | Why |
|---|---|
| Each shift on the line between its two neighbours' | It would take curved drifts. But in bunched times it lets the last event move by hundreds of nanoseconds, onto another |
| A verdict in each node's memory | After an expiry, nodes would differ, and a refused friend would follow again |
| Verdicts made in the background | A search just after the upgrade would be wrong |
| Give old versions a `Descent` | Versions would change under a recovery |

## Three flaws that were left

The second fix's author and tester had listed them. The first two were regressions.

| How it showed | Cause | Fix |
|---|---|---|
| `events=result` picked other events in a shifted pulser that had lost its first and gained a last | Only the run's length was looked at. A pattern, a missed pulse or declared times passed | Both versions' numbers and times are read. All must have moved alike, and the first half of the gaps must not recur later |
| The first search with a friend failed with "no progress" | The gateway compared the old versions while it planned, before its first batch | It does so after that, on a thread, and sends heartbeats. A node that finds no verdict first brings its catalog up to date, so that workers don't repeat the work |
| `events=result` picked the other of two tied events without records | Only times were compared | It is refused if another event of that time has more of the picked one's old values. A calibration gives none of them to another |

The test of a trusted shift had itself used a run that fires in a pattern, whose upload is the very same if it loses six events and gains six. One of its times now differs by 1 ns.
With the whole run compared, another event at an old time is no reason to refuse. Undoing the shifts altogether would have refused every trusted shift again.

**Cost.** `events=` reads 32 bytes for each event of a shifted run in which it picks some without records. In any run that may have been renumbered, it searches once more for their ties.
A search that is given up still finishes its comparisons.

## Two of those fixes refused ordinary work

A tester who read them found three regressions in `events=result`.

| How it showed | Cause | Fix |
|---|---|---|
| Refused after a calibration or a new fit, if one tied event's flag or `nhit` changed | One chance match with a neighbour was taken for proof | A value has moved if the pick lost it, and as many events of its time have it as before (any, if their count changed). That counts only in a column where at least half of the picks' changes are moves. A whole row that has moved always counts |
| Refused after a shift beside one corrected time | All times had to move alike | Most must, and the pick. The first half of the gaps in their longest stretch must occur just once in each version, and no tie may have parted |
| 44 s of CPU for 200,000 picks with a clock of whole seconds | Each pick was compared with each event of its time | Moves are found by sorting, and only those picks are compared |

Drawn runs of 10 to 2,000 events, with two floats, a flag and `nhit`, gave these refusals:

| Reprocessing | No trade: cases, refused before, now | One trade: cases, refused before, now |
|---|---|---|
| No value changes | 143, 0, 0 | 178, 178, 178 |
| One float is kept | 145, 14, 3 | 176, 173, 173 |
| A new fit, beside a channel that is kept | 146, 38, 0 | 179, 173, 172 |
| A new fit of a fifth of the events | 147, 41, 0 | 171, 166, 160 |
| A new fit of everything | 140, 72, 5 | 176, 148, 79 |

The last row is the cost: there a lone trade looks like chance, and the first rule caught more only by refusing half of all honest fits too.
Of 10,575 pulsers that had slipped and kept their length, 15 pass that were refused before. Each had five events, and had lost three.

Rejected on paper: to ask only that the neighbour has gained the value, since `nhit` of 50 and 49 often become 51 and 50.
And to ask only that most times moved alike, which a slipped pulser with one missed pulse passes.

## Still open

- A drift that is curved, has kinks, or is rounded to a coarser tick needs `saved_time`. One event that is 3 ms off may as well be another.
- Friends stay refused if 0.7.0 changed the count with a sparse `raw`, or lost and then gained events.
- A friend still follows a slip of 0.7.0 that left no proof: one of under five events, one beside a drift, one in a pulser's run beside a calibration, or one in a stretch without records that the sample of its segment misses.
- If 0.7.0 freed the version that the friend was added to, only digests are left of it, and a friend stores no times. That has no fix.
- `events=result` picks the other event if two of one time, without records, have traded numbers, and either the result's snapshot has expired or each column that tells them apart was computed anew. Refusing all such ties would refuse a plain calibration too.
- It can still be refused by a chance match, if few of the tied picks have changed. A shift is not recognised beside a corrected first or last time of its run.
- A restore loses the verdicts that its backup lacks, and those whose versions are gone can't be made again. Tags, watches and `events=` use a verdict, but make none.

**Cost.** For each step of 0.7.0 with its own records, eight samples of each segment, and if records are missing, one reading of both indexes. It was not timed. The search or `expire` fails, retryably, while such a version is out of reach. Verdicts are never deleted.

**Tests.** tests/friends/test_drift.py, tests/faults/test_old_slips.py, tests/formats/test_friends.py and tests/client/test_reused_results.py.
