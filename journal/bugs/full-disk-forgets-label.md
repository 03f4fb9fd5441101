# A disk that was full during a restore never got its new label

**Found by** a developer, from reading, and then shown in the cluster that runs in one process.

**How it showed.** The recovery knew the disk by a label that it did not have, even after it had room again. So its next start would reopen the review, and stop all deleting on that node.

**Cause.** Writing the label was tried only once.

**Fix.** Each check of the disk tries again, once it takes writes.

**Left.** A disk that is still full or read-only at its next start is read and reviewed again. Nothing on it could tell it from an image.

**Test.** `TrueDisks.OneThatWasFullGetsItsLabelOnceItHasRoom`.
