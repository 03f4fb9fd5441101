# One pointer with and without its digest counted as two records

**Found by** a tester of 0.10.0's fixes, which caused it. It was never released.

A writer that was restarted with the new client could not send its last batch again. And with a name as short as "r/a", adding digests cost a run its friends.

**Cause.** `compare_resent` demanded equal checksums of the stored bytes, and `print_of` took a pointer of up to 27 bytes for an ordinary record.

**Fix.** The checksums may differ if the lengths do and the prints are equal, as in a load. A pointer only has to reach its flag.

**Test.** `test_a_batch_may_come_again_with_digests_however_short_its_pointers`.
