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
| An expiry repeated all that was watched | A running watch with friends keeps a digest of each row. One that has just resumed has none, and still warns and repeats the run |
| `max_rows` counted the whole run | It counts the new rows |
| After a trim, late pairs waited for the next run | They come at once, unless those within reach of the trim have changed, which are not final |
