# Late disks did not bring back records that were recoded after the backup

Found by the tester of the operator's tools. They stayed out of reach, and the review offered their stripes for deletion.

**Cause.** A late survey dropped the map of every volume whose code was known, for fear of a recoding under way.

**Fix.** It keeps a map whenever an object in it was not found as a copy. It also looks at the maps again after late segments have named more packs.

**Test.** `test_records_that_were_recoded_after_the_backup_are_found_again`, with late disks.
