# A restore made a retired machine's key valid again

**Found by** a tester of this round's fixes.

**Showed as** a machine that was retired after the backup, and became a member when it was started after the restore.

**Cause.** A memo had the removed member, but not its revocation or its serial number.

**Fix.** Memos list the revoked numbers, and the recovery revokes them again right after its first survey.

**Left open.** The key is accepted between the restore and that survey. Before `finalise` there are no memos, so a revocation after the backup is forgotten.

**Cost.** A `Supplement` in each memo. It has a file of its own because a change to `cluster.proto` could not be rebuilt in the time left.

**Test.** `test_a_key_that_was_retired_after_the_backup_stays_refused`.
