# A restore brought removed users back

Found by the developers, as a known issue. Once the administrator agreed to the backup's users, a token that had been removed since worked again.

**Cause.** Only the catalog knew of the removal.

**Fix.** The [memo](r10-three-old-disks.md) lists every removal, and is written before `user remove` answers. A recovery applies those of all memos first. The review stays, for removals under earlier releases.

**Test.** `test_no_account_of_the_backup_works_until_the_list_is_agreed`.
