# A trimmed run whose index was lost could not get its records back

**Found by** the tester of the operator's tools.

**How it showed.** A run was trimmed, and the new version's index was lost and written off. A reprocessing without `raw` was refused, though all packs were whole.

**Cause.** A version without packs of its own was replaced by the one before only if both had just the same records.

**Fix.** Which events it had does not matter if it inherited them: whether it had one or not, that event's record is found by asking the versions behind it. So the one before stands in
whenever those are still asked in the same order.

**Left.** If another version was current in between, and the lost one was made current again by `revert`, the order differs. Then `raw` is still asked for, since nothing shows which events it had.

**Test.** `LostIndex.AVersionThatHasDroppedEventsHandsOnTheRecordsOfTheRest`.
