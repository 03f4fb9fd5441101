# A disk whose syncs hung was never noticed

**Found by** the storage tester. The disk stayed `up`, and its node kept slots claimed that it never finished.

**Cause.** A disk's check only read its label.

**Fix.** Each disk counts its calls under way in two counters, which swap at each tick unless the older has not drained. A call that outlasts `disk_timeout_seconds` fails the disk, which gives up its claims.

**Cost.** A disk that takes over 30 s for one sync is now rebuilt elsewhere. Each call on a disk reads one more atomic flag.

**Tests.** `SeveralDisks.OneWhoseSyncsHangFailsThoughItStillReads`.
