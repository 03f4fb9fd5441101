# A test of conversion once failed with "out of reach"

Found by a run of the suite under TSan, on a busy machine, in `Conversion.AnyBackupOrNoneRecoversTheNewSegmentsOnceTheOldAreDeleted`.

**Cause.** Inferred, and not reproduced: about 250 runs of the release build, crowded onto one or two cores, all passed. The test's setup closes a run, and
at once reads snapshots that hold it, one record after another. Its grace is 0.5 s. A read that began before the run's segments were merged, and took longer than
that, finds them swept. That is a retryable error, as designed, and no loss.

A loss in the recovery was looked for first. Nothing is deleted once it begins, since the test agrees to no review, and no way was found for it to enter a segment
that no disk has.

**Fix.** The setup waits for the merge before it reads again. No assertion or limit changed.
