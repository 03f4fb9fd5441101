# A watch lost the run after a trim

E2 of the list for 0.8. A test of watches found it, and a reading of the code gave four more leads. All four were real.

**How it showed.** A watch that looked between a trim and the next run's first batch never gave that run's first pairs.
It also lost new pairs within the search's reach before the trim, everything up to a `since` from before a trim, and the pairs whose friend's values came after its look. A deleted newest run went as a trim did.

**Cause.** The watch guessed the time taken back from two lists of runs, and went forward by the watermark, which a trim leaves where it was.

**Fix.**

- `final_until` counts from where the runs end, since that is where the next may start.
- The dataset's changes already record each time that the runs came to end earlier. The action `runs` now lists those, so it doesn't matter which states a watch happens to see.
- A watch's position is a time and the snapshots in which it was reached. Where a later change may reach back, it searches both the old and the new snapshot, and gives only what is new. If a pair is gone, it warns and goes on from that one.

Simply going back by the search's reach would have been shorter. But with a veto that looks 10 s ahead, every trim would have repeated 10 s of good pairs.
Waiting for a friend's values can't work: nothing says that the last job has added its share.

**Left.** A bare number in `since` can't say whether it is from before a trim, once that time is recorded again. The watch takes it so if it is just where the trimmed run had got to, and otherwise warns.

**Cost.** A list of runs with `taken_back` reads all the dataset's changes. Each addition to a friend that isn't pinned costs two searches of the watched part of its run. The new client's watch needs new nodes.

**Tests.** `tests/search/test_drawn_watches.py` draws appends, takeovers, trims, deletions, additions and resumptions. It holds seven watches, which look at drawn moments, against the reference on its own list of events.
`test_a_bare_time_from_before_a_trim_resumes_at_the_trim` has the bare number.

## What the fix broke

Its tester found both.

**W1.** The client of 0.7.0 takes the watermark less `final_until` for the search's reach. So if its watch began straight after a trim, it lagged for good by all the time taken back.
`final_until` on the wire counts from the watermark again. The report also has `runs_end`, and the new client makes the correction.

**W2.** With a growing friend, a value that no cut reads made a good pair void, and it came twice. Comparing pairs without the friends' own columns was tried, and the drawn test failed:
the results then no longer add up to the search on the final snapshot, whose row has that value. So this stays, with its warning.
A backfill of an old run searched all that had ever been watched; runs that ended before the watch began are now left out. So a veto that looks back into such a run does not see its new values.
[Mended later](watch-misses-changes.md), with that: a friend's run that is deleted and added again between two looks can get the same version number, and its new pairs are missed, as in 0.7.0.

The tests are in `tests/friends/test_watching.py`.
