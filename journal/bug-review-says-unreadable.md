# The review said "Some data is unreadable"

A lead of the list for 0.8, from a drawn run of restores and upgrades. A test of the operator's tools followed it up. **It did not reproduce, and its cause is not known.**

**Tried.** The same drawn run, from 0.6.2, for 650 s and 14 restores. Then 45 more restores, 41 of them with a look at the status straight after the recovery.
The sentence never came, and no copy was missing.

**A false alarm that does exist.** A backup made during a repair keeps its `missing` marks. `needs_reseating` judges by the disks, finds a copy, and leaves the marks.
With the other two holders wiped, `tolerates` was -1 after the recovery had ended, though `corrow wait` had returned 0. It cleared by itself within seconds, and all 2,500 records were fetched.
The review prints its sentence for just that figure, but came too late in each run. It is a race, has no test, and is not fixed.

By reading, a silent node, or the swept objects of a load that was under way at the backup, would do the same for a moment.

**Not the cause.** [A stale copy](bug-restore-prefers-one-stale-copy.md) and [freed stripes](bug-late-disk-revives-freed-stripes.md) gave that sentence for good.
Both need a recoding, which the drawn run did not have.
