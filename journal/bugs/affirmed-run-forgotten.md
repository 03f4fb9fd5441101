# A second restore forgot a write that had changed nothing

**Found by** the developer of [the first fix](late-writes-misjudged.md), and listed as a known issue in 0.6.1.

**How it showed.** After a restore on old images, a `revert` or `reprocess` asked for the version that a run had. The catalog was lost again, and the true disks returned. Their version replaced the acknowledged one, with no doubt.

**Cause.** Only the catalog's `affirmed/` knew of that write. Its kin:

| Case | Cause |
|---|---|
| The true disks return with the second restore | Only epochs up to the backup's were asked for affirmed runs |
| The write's own disks turn up last | Nothing on them showed it, so it was no doubt |

**Fix.** The write is answered once a note has its runs, their versions and the dataset's revision. `noted/` lists those that have one, so a write-off, a recovery or an entry made by 0.6.1 leads to new notes.
A recovery enters them again. It replays no earlier epoch's change beyond that revision, even if the restart's note is hidden. A late one is entered if the run still has its version, and is otherwise a doubt.

**Turned down.** Each note could list all affirmed runs, but a script that repeats 4,000 runs one by one would leave 8 million entries for a recovery to hold. Memos would carry the list with every append.

**Cost.** In a restored catalog, one small note before the first such answer for a run. `Note` and `Noted` each have a new field, which 0.6.0 and 0.6.1 pass over. A recovery that one of those does still forgets the write.

**Tests.** The three of `TrueDisks` from `AWriteThatChangedNothingOutlivesFurtherRestores` on.
