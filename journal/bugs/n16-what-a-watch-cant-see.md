# What `final_until` and a watch can't cover

**Found by** the leads for 0.9.0, N16. It has three parts. None has a fix, for these reasons.

**A trim undoes `final_until`.** One batch with a wrong time moves the watermark, and looks like a true one until an operator says otherwise. `final_until` could hold for good only if time were never given back, and then that batch would shut out all true data until its time had come. Holding `final_until` back can't help, since a trim may come at any age and reach any distance.
What can be known is told: the snapshot keeps its answers, `taken_back()` lists the time, and a watch voids the pairs from there and gives the new ones, also if it resumes from a mark.

**Changes to runs behind a watch don't show.** A watch gives each pair once and in order of time, and each result is exact for the snapshot that it names. A pair that a reprocessing adds to last year's run can't come in order. The only way to give it is to void all since then and give that again, so each calibration would raise every old alarm anew.
Such a change does count for every prompt that is still to come, since each look searches the latest snapshot. `Snapshot.compare` answers what it changed before.

**A watch that starts from a date misses earlier changes.** A date holds no snapshot, so nothing says which pairs its caller has. "Start here" and "resume here" are the same call, and the first is answered exactly: the search from that time on. `final_until` holds the snapshots, and resumes.

**Tests** of what does hold: `test_a_snapshot_lists_the_times_that_void_its_final_until`, `test_changes_behind_the_watch_do_not_show` and `test_drawn_watches.py`.
