# A machine could be retired while a recovery waited

Found by the tester of the operator's tools. `drain --wait` and `remove-node` passed a machine with the last copy of records from after the backup, and the status said that two more could be lost.

**Cause.** They count the catalog's volumes, and a restored catalog does not yet have them all.

**Fix.** `drain`, `remove-node` and `write-off` get a retryable error until the recovery ends. Meanwhile the status allows for no further loss.

**Test.** `test_no_machine_is_retired_while_a_recovery_waits`.
