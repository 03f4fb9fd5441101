# A restore made a retired machine's key valid again

**Found by** a tester of the fixes in 0.6.0. The restore tester then found that a restore also forgot the serial numbers of members, so that a machine which went with the catalog could not be locked out.

**Showed as** a machine that was retired after the backup, and became a member when it was started after the restore.

**Cause.** At first nothing but the catalog knew of a revocation. 0.6.0 put it in the memos, which left three gaps: they are read only after the first survey, a node that had enrolled by then
counted as having come back, and before `finalise` there are none.

**Fix.** Every node keeps all serial numbers and revocations in `data/keys`, each revocation or its undoing with the epoch and revision at which it held. It refuses those keys from its start, and
gives the book to a restored catalog before it enrols. For each node the latest word holds, whether the backup's, a book's or a memo's, so they may come in any order.
Enrolling no longer clears a revocation: it is refused. A node that got in before anybody knew is removed again, and stops.

| Option | |
|---|---|
| Keep each node's `revoked.pem` during the recovery | An old disk's list would [lock out](taken-back-node-locked-out.md) a node that was taken back. The list has no date |
| Write memos before `finalise` | They would still be read too late, and lie on only seven nodes |
| Count the revocations of each node | 0.6.0 would reset the count whenever it wrote the record |

Before `finalise` the removal itself is still forgotten. The recovery then asks about that node, whose key stays refused.

**Cost.** One small file on each node, and two fields in `revoked/K`. 0.6.0 ignores both.

**Tests.** In `tests/catalog/test_retired_keys.py`: `test_a_key_that_was_retired_after_the_backup_stays_refused`, `test_an_old_book_of_keys_does_not_lock_out_a_node_that_was_taken_back` and
`test_the_key_of_a_machine_that_went_with_the_catalog_is_revoked`.
