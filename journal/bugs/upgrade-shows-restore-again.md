# After an upgrade, the status showed a reviewed restore for a moment

**Found by** a reviewer, who saw that its test had been changed to wait for the status.

**How it showed.** A recovery read a node of 0.5.0, and the review was finished. When that node was upgraded, the status had a `restore` again until its disks had been read once more.

**Cause.** They must be read again, since 0.5.0 names no labels and they might be other disks. That used the count of late disks, which the status shows.

**Fix.** `read_again` says how many of those are only read again. The status shows the restore only for others, or if the reading raises a doubt. Nothing is deleted meanwhile, as before.

**Cost.** A new field. A gateway of 0.6.0 ignores it, and so shows the moment.

**Tests.** `TrueDisks.ThoseThatAreOnlyReadAgainDoNotReopenTheReview` holds that moment still. `test_an_upgrade_after_a_restore_does_not_reopen_the_review` has its strict form again.
