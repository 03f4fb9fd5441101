# A second late disk made the first one's doubt vanish

**Found by** the developer of [late writes](true-disks-after-old-images.md), from reading, and then shown in the cluster that runs in one process.

**How it showed.** A restore ran on images that were older than an earlier restore. The true disks returned one by one. The first showed a load that could not come back. After the second the review named none, and offered the files.

**Cause.** Both recoveries had the same epoch, so the hidden one's notes were told only by lying in volumes that the catalog did not know. Bringing any segment back makes its volume known.
A first try of the test passed, since its few segments shared no volume with the note.

**Fix.** Those volumes are entered in the restore's record, as `hidden`, before any is adopted.

**Cost.** Eight bytes for each such volume, which 0.6.0 ignores.

**Test.** `TrueDisks.ADoubtStaysAsTheyReturnOneByOneThoughTheirImagesHidAnEarlierRestore`.
