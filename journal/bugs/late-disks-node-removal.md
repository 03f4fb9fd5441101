# A node's removal that only a late disk knew of was lost

**Found by** a tester's lead, and then by the tester of the operator's tools.

**How it showed.** Every node that a recovery read had an old image. A node that had been removed was a member again, with a valid key, and stayed so when a true disk returned. So did a removed user, if that disk was mounted in a listed folder.

**Cause.** As [for users](late-disks-user-removal.md): only the recovery read nodes' removals from memos. And only `data/memo` was ever read.

**Fix.** At its start, and whenever a recovery lists its disks, a node applies the removals in the memos of all those disks. It also revokes the nodes' keys.
Unlike a user's, a node's removal can be undone, so an old memo must yield. A node stays if the catalog shows that it was let back in, or if it has run since the restore and so may hold new data.

**Cost.** If old images also hide that the node was let back in, it is refused until `corrow drain K --undo`, as its error says.

**Tests.** `Restores.ARemovalThatOnlyALateMemoShowsHoldsUnlessTheNodeHasRunSince` and `test_a_disk_that_is_mounted_late_is_counted_and_its_removals_hold`.
