# A watch missed changes behind its last look

W2 and W3 of the list for 0.8, and two leads. The tester of the first fixes to watches found them. Both leads were real.

| How it showed | Cause | Fix |
|---|---|---|
| A friend's run that was deleted and added again gave no new pairs | The watch compared version numbers, which start again | The action `runs` lists the runs that changed since a revision |
| A veto missed new values in a run that ended before the watch began | The client did not know how far a search looks back | The report says so |
| `corrow watch --since`, or a search's own `final_until`, lost pairs whose values came later. After a trim they were ambiguous | They were bare times | Every `final_until` holds its snapshots, and the command prints those |
| Shifting the newest run's times repeated pairs without a warning | Events crossed the time that the watch had reached | For a changed run that spans that time, a checksum of the times before it is compared. If it differs, the run is searched in both snapshots, as after a friend's addition |

**Turned down.** Searching the newest run again after any reprocessing is shorter, but a calibration of a run that has just closed would then raise each alarm twice.
A checksum of event numbers, which shows only crossings, failed the drawn test for a shift and then a trim.
A second option beside a bare `--since` would have kept that a number, but a script that passes on only `--since` would still lose pairs.

**No fix.** A number that the user has made bare holds nothing but a time. It can't say what was seen.

**Cost.** A look after a change of the runs reads the dataset's changes once more. A script that reads the printed `--since` as a number must cut it at the comma.

**Tests.** `tests/friends/test_watching.py`; the command and the shift in `tests/search/test_watch.py`; `test_drawn_watches.py`, which now also shifts runs and deletes the friend's.

## Searching again went wrong

V10, from a later tester of the clients, whose V9 was the two leads above. The first three were regressions.

| Seen | Fix |
|---|---|
| A change of the run before the live one repeated the live run, or ended the watch | The search starts after a run that has changed behind it. If it is refused, it starts beyond the reach of renumbered runs |
| An expiry repeated all that was watched | A running watch with friends keeps a digest of each row. For one that has just resumed, see below |
| `max_rows` counted the whole run | It counts the new rows |
| After a trim, late pairs waited for the next run | They come at once, unless those within reach of the trim have changed, which are not final |

## Skipped and repeated, with only a warning

Half of Y2, and V10's corner.

| Seen | Cause | Fix |
|---|---|---|
| Late pairs before a renumbered run never came | A look was one span, so it began beyond that run | It searches just the spans in reach of changed values. Those in reach of a run that a friend doesn't fit are *owed*, also in `final_until`, and come once it fits |
| A calibrated run between two with late values came again | The same span held it | It is left out. Where it is in reach, old and new values are compared on the latest events |
| A watch that resumed after an expiry repeated a run | Nothing held what had come | `final_until` has a checksum of the rows since the run that last got values. A classifier mostly goes on in order, so those are the first rows of today's answer. If no first rows have that sum, the watch fails, and names a mark to go back to |
| So did one whose `columns` lack `prompt_time` | It kept no digests | It asks for the times apart |
| So did any watch after a calibration of its newest run and an expiry | The earlier times could not be summed any more | It keeps that sum as it goes |

**Turned down.** Failing at a run that doesn't fit would end an alarm whenever jobs add an old run again. All digests in `final_until` would not fit on a command line.
Advising a bare time would forget what is owed.

**A bare number still has no fix.** "Resume here" and "start here" are the same call, and only the first wants late pairs before that time. Refusing numbers beside a friend would break the second, which 0.7.0 does rightly.
What it gives is the search from that time on, which a test now holds.

**Still void, with a warning.** A pair that has come and no longer holds can only be taken back. So are a run's pairs if it is trimmed and the earlier snapshot expires at once, or if a resumed watch meets it again after a renumbering.

**What a test of this found.** A column that a friend gained made all digests differ, and `columns` as an array raised KeyError. Both are mended.

**Cost.** Each look that advances also sums its new events' times. Resuming with friends searches the last run with values once.

**Tests.** `tests/friends/test_watching.py` and `test_drawn_watching.py`; `test_after_an_expiry_the_newest_run_never_comes_again`.

## A watch from a search failed after an expiry

A search's `final_until` has no checksum. So a watch from there failed if its run had got values and a snapshot had expired, even if all those values lay beyond it. 0.7.0 was right there.

**Fix.** A friend's run keeps each call's part, with the range of its event numbers. The action `runs` now gives that range for the calls since a revision, unless one was reverted, deleted or wholly replaced.
If no event of that range is in reach of the pairs that have come, they have not changed. And if only the events' snapshot has expired, the latest one stands in for it, also where no run has changed.

**Turned down.** A checksum of a result's last rows. The result may have been filtered or cut down in a file, and rows that it lacks would then come again without a word. `snapshot.final_until` has no rows at all.

**Open.** If the new values may lie before the mark, and the friend's snapshot has expired, the watch still fails and says where to start again. 0.7.0 lost those pairs silently.

**Cost.** One count for each such run, where the watch would have failed. `runs` reads a friend's changes once more. **Tests.** Those with the fixture `searched` in `tests/friends/test_watching.py`.
