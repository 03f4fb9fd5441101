# A revert at the second site gave a deleted run

**Found by** the list for 0.9.0, B71.

**How it showed.** Two versions had the number 1.

**Cause.** The import sent the new run as a reprocessing of the deleted one.

**Fix.** The manifest lists each run's `lines`. Where the copy's history differs, the import begins it again with just those.

**Cost.** After an import of a 0.9.0 folder, which has no `lines`, only local versions can be reverted to.

**Test.** `test_a_revert_gives_no_deleted_run`.
