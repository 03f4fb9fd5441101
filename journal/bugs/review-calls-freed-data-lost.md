# A review reported a loss where there was none

**Found by** the list for 0.9.0, B11.

**How it showed.** A version was freed after the backup, and the review said "Some data is unreadable".

**Cause.** The status counted what the backup's volumes list. That also has replaced notes, and the objects of loads that failed since.

**Fix.** The recovery checks what the snapshots need against what it has found, and the status follows that until the recovery ends. Releasing the freed objects before the review would have mended only this one case.

**Cost.** A field in `lineage`. With over two machines unread, the first review still goes by the volumes.

**Tests.** `UnreadableData.IsReportedOnlyIfASnapshotNeedsIt`.
