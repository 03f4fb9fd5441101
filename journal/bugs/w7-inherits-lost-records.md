# After a write-off, a reprocessing without `raw` took an older version's lost records

The storage tester wrote off a version's index and its predecessor's packs. The next version got the predecessor's addresses. A run that had been stored again could never be reprocessed without `raw`.

**Cause.** A version with a lost index was skipped if its `raw_digest` was that of the one before it in the list, even if it had packs of its own. And any unreadable version in the history refused everything.

**Fix.** A version stands for its parent only if it has no packs of its own, and the parent is the one that it was made from, whatever was reverted since. A lost version refuses only for an event that no later version has, and that it may have had.

**Cost.** None.

**Test.** `LostIndex` in `tests/unit/dataset`.
