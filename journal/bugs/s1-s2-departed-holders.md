# A paused writer committed an object whose holders had left

**Found by** the storage tester. A node was paused between the sync of a volume's first object and its commit, in an append or a compaction. The three holders were retired or destroyed one by one, while the status said that two more machines could fail. The commit then landed, and the data was on no machine.

**Cause.** Only a seal keeps a late commit out. Repair and the census passed over volumes without live objects, so nothing sealed such a volume when its holders went.

**Fix.** An open volume counts as data. The census counts it for its holders, and as degraded while one is down. Repair seals it as soon as a holder is down or leaving: a holder does that at once, and any other node after 2 s. So `drain --wait`, `remove-node` and `wait` go on only after the seal. Kin: a node that was drained while it copied a slot could still become its holder, after `drain --wait` had returned. That last step is now refused.

Checking the holders in `commit_object` was considered and dropped. It would add guards to every commit, and do nothing for a writer of the older release.

**Cost.** A write whose holder goes down or is drained before a volume's first commit is written again. Nothing on the path of a commit changed.

**Tests.** `Races.AWriterThatPausedWhile...` (two tests), and the simulation's `KeepsThePromisesWhileHoldersLeaveDuringAPause`. That first passed without the fix too, since the simulation's short grace let the sweep seal the volume. With a long one, some of its seeds lose data without the fix.
