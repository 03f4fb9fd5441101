# With three old disks, a restore missed a load and did not say so

Found by the restore tester, from a known issue. The review said that all was recovered.

**Cause.** If the three holders of a note go back in time, no other disk need have any trace of the write.

**Fix.** So a trace is made: a [memo](../../docs/formats/notes.md#memos) of how far each dataset has got, which four nodes sync before a write is answered. A recovery that ends short of it asks the administrator.

At first the memo of an ordinary append followed within 5 s, so three old disks could hide those seconds. Now the append waits for it. Appends that are under way together share one.
In a cluster of five, two slow disks would then slow every append, so after a slow or failed memo they leave it to the upkeep until one is quick again.

No design closes the gap for any number of old disks. If all machines that synced a trace go back, the disks are just as if the write had never been sent. And while fewer than four machines
can sync, an append can only leave three traces, or be refused.

A time stamp on each disk was weighed and dropped: it can't tell an old disk from one whose machine was off, unless every node syncs several times a second for ever. A memo as a note would lie on three nodes, which may be the same three.

**Cost.** Two syncs in a row, on seven nodes at once, before the answer to each write, and every 5 s while the catalog changes. A new file, `data/memo`.

**Test.** `Restores.ALoadThatOnlyThreeOldDisksHadIsMissed` and `ALastBatchThatOnlyThreeOldDisksHadIsMissed`. `ALastBatchThatOnlyThreeMachinesSawIsMissed` is expected to fail.
