# The review said "Some data is unreadable"

A lead of the list for 0.8, from a drawn run of restores and upgrades. A test of the operator's tools followed it up. **It did not reproduce, and its cause is not known.**

**Tried.** The same drawn run, from 0.6.2, for 650 s and 14 restores. Then 45 more restores, 41 of them with a look at the status straight after the recovery.
The sentence never came, and no copy was missing.

**A false alarm that did exist.** A backup made during a repair keeps its `missing` marks. `needs_reseating` judged by the disks, found a copy, and left the marks.
With the other two holders wiped, `tolerates` was -1 after the recovery had ended, though `corrow wait` had returned 0. It cleared by itself within seconds, and all 2,500 records were fetched.
The review prints its sentence for just that figure, but came too late in each run. That is O11.

**Its fix.** A recovery drops the marks of objects that it has found, if they would otherwise be out of reach. And the status says "unreadable" only if some object is, not when each holder lacks another.
A mark may also mean a damaged file. So the others are left to repair, and these are read at once to make the missing copies. Verifying all marked files in the recovery could take hours, after the repair of a whole disk.

**Tests.** `StaleMarks.*` holds the rule. A cluster in one process did not show the alarm in 10 tries, since it mends a small volume before its recovery ends.

By reading, a silent node, or the swept objects of a load that was under way at the backup, would do the same for a moment.

**Not the cause.** [A stale copy](restore-prefers-one-stale-copy.md) and [freed stripes](late-disk-revives-freed-stripes.md) gave that sentence for good.
Both need a recoding, which the drawn run did not have.
