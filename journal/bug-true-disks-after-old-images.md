# Disks that return after their old images stood in are not read (open)

**Found by** a tester of the fourth batch.

**How it showed.** After a restore on old images of three disks, the true disks were put back. Fetches failed for good, and the
review offered the packs for deletion.

**Cause.** `note_arrivals` tells disks apart by their label, which an image shares.

**Fix.** None yet.

**What failed or was turned down.** The fix of R6 covered empty and missing disks alone.

**Cost.** None.

**Test.** `test_disks_that_return_after_their_old_images_stood_in_are_read`, expected to fail.
