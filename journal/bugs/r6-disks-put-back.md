# Disks that were put back in place of empty ones were never read

Found by the restore tester. Their packs stayed unknown, and the review offered them for deletion.

**Cause.** A recovery remembered the places that it had not read, and forgot each as soon as any disk stood there.

**Fix.** It now keeps the labels of the disks that it has read. Any other disk that did not come empty starts a late survey, and its node's files get a new review.

**Cost.** Eight bytes for each disk in the restore's record.

**Test.** `LateDisks.MachinesThatWereWrittenOffBringTheirDataBack`, with empty disks meanwhile.
