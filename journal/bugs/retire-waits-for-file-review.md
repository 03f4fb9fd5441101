# After a restore, no disk finished retiring until the files were reviewed

**Found by** the tester of the operator's tools.

**How it showed.** A disk that was taken off the list gave up its data, and stayed `retiring`. So a disk that had stood in could be swapped for the true one only after deleting the files that the true one's late writes need.

**Cause.** A disk leaves once its files are deleted or dispensed with, and before the review the sweeper did neither.

**Fix.** Where it would delete a volume from a retiring disk, it dispenses with it instead: the files stay, and the disk leaves. So does a spare copy of a volume whose home is another disk.
Neither happens while a recovery reads the disks, and each listing takes it back, since whatever is listed may be adopted.

**Cost.** Files that no recovery could use leave with the disk before they have been reviewed. They are not deleted.

**Test.** `SeveralDisks.OneCanBeRetiredBeforeTheFilesOfARestoreAreReviewedAndKeepsThem`.
