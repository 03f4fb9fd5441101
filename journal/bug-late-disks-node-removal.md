# A node's removal that only a late disk knew of was lost

**Found by** a tester's lead, and then shown in the cluster that runs in one process.

**How it showed.** Every node that a recovery read had an old image. A node that had been removed was a member again, with a valid key, and stayed so when a true disk returned.

**Cause.** As [for users](bug-late-disks-user-removal.md): only the recovery read nodes' removals from memos.

**Fix.** At its start, a node removes those that its memo from before the recovery shows as removed, and revokes their keys.
Unlike a user's, this removal can be undone, so an old memo must yield. A node stays if the catalog shows that it was let back in, or if it has run since the restore and so may hold new data.

**Cost.** If old images also hide that the node was let back in, it is refused until `corrow drain K --undo`, as its error says.

**Test.** `Restores.ARemovalThatOnlyALateMemoShowsHoldsUnlessTheNodeHasRunSince`.
