# With three old disks, a restore missed a load and did not say so

Found by the restore tester, from a known issue. The review said that all was recovered.

**Cause.** If the three holders of a note go back in time, no other disk need have any trace of the write.

**Fix.** So a trace is made: a [memo](../docs/formats/notes.md#memos) of how far each dataset has got, which four nodes sync before a write is answered. A recovery that ends short of it asks the administrator. For ordinary appends the memo follows within 5 s, so three old disks can still hide the batches of those last seconds.

A time stamp on each disk was weighed and dropped: it can't tell an old disk from one whose machine was off, unless every node syncs several times a second for ever. A memo as a note would lie on three nodes, which may be the same three.

**Cost.** Two syncs in a row, on seven nodes at once, before the answer to each write but an ordinary append, and every 5 s while the catalog changes. A new file, `data/memo`.

**Test.** `Restores.ALoadThatOnlyThreeOldDisksHadIsMissed`.
