# The catalog grows with the square of a run's additions

A lead of the list for 0.8, from reading. It is real, and **open**.

**How it shows.** The first 200 additions to one run added 0.57 MB to a backup of the catalog, and the next 200 added 1.08 MB. By the format, the lists of 4,096 take 67 MB.

**Cause.** Each version's `earlier` has 8 bytes for every part that still counts.

**Why it is open.** Each call returns a snapshot, and a node of 0.7.0 takes that version's list for all its parts: in searches, tags, expiry and recovery. These options were weighed by reading, and none was built.

| Option | Why not |
|---|---|
| Name only the version before, or compress the list | 0.7.0 would search without the parts that it doesn't see, and its `expire` would free them. It needs a new level |
| Empty the list of a version that has a successor | That call's snapshot, and a `revert`, still read it |
| Empty it once its snapshots have expired | Nothing is saved until an expiry |
| Merge small parts, so that the list stays short | 0.7.0 could read that. But each part has its own types, `replaces`, and the snapshot that tags hold and friends follow. Only parts alike in all three could merge, which those of a live run never are |

The first is the fix, at the next level.

**Test.** `tests/friends/test_many_additions.py` is expected to fail.
