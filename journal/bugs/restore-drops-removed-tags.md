# A restore took removed tags out of the log

**Found by** the list for 0.9.0, B10.

**How it showed.** A tag that was made after the backup, and removed, was missing from `log`.

**Cause.** Its removal was replayed first, and left an empty record. A recovery's new notes had no removed tags either, so a second restore would have lost those of the backup too.

**Fix.** The tag's note fills that record, and the note of a removal also has its tag.

**Cost.** None.

**Tests.** `StoppedRecoveries.TheNextRestoreGivesEveryWrite` compares the logs.
