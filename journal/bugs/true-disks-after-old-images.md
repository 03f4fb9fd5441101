# Disks that returned after their old images had stood in were not read

**Found by** a tester of the fourth batch.

**How it showed.** After a restore on old images of three disks, the true disks were put back. Fetches failed for good, and the
review offered the packs for deletion. With images of all disks, a whole load was missing and was offered too.

**Cause.** There were two. Disks were told apart by their label, which an image shares. And a late survey only made readable what
the catalog named: a load, batch or tag that only the late disks showed was taken for garbage.

**Fix.** A disk gets a new label before a recovery first reads it, and so does one that arrives later, since that may be an image too.
The sweeper asks again right before it deletes, since a disk can be mounted during its pass. A disk that had not caught up counts as
evidence if it has fragments.

A late survey then reads the notes of earlier epochs, and [brings their writes back](../../docs/formats/notes.md#late-writes): with their ids
if nobody has written since, and otherwise run by run. Each commit is guarded like any other write's, so writes go on. What can't come back is a doubt,
and no file is offered or deleted before an administrator agrees to it. A second restore does the same for what the first had to do without. The survey also
writes anew the notes that left with the images, which used to need a write-off.

**What can't be fixed.** Batches can't go into a live run that has had later ones: snapshots with a higher watermark have answered without them.
A node of 0.6.0 or earlier does not renew its labels. Users whose removal only a late disk's memo shows stay as the administrator reviewed them.

**What was turned down.** A new label at each start needs a commit at each start, and a crash between the two looks like a strange disk. A digest of a disk's
contents changes with every write. Beginning the recovery again would stop the detector, and wait for an administrator.

**Cost.** Two syncs for each disk in a recovery. A disk that takes no writes [keeps no new label](full-disk-forgets-label.md), so after a restore it is read and reviewed again at each start.
Two new fields in the restore's record, which 0.6.0 ignores, and `doubts` in the status. A segment that was read for a write that then could not come back is never deleted.

**Tests.** `TrueDisks`, `test_disks_that_return_after_their_old_images_stood_in_are_read` and `test_disks_that_return_under_running_nodes_lose_no_load_unseen`.
