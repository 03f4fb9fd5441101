# A friend's tag lost its hold in a restore or an upgrade

V1 of the list for 0.8, a gap in the fix of D2. **Found by** a test of the operator's tools.

**How it showed.** `expire` freed the snapshot to which the same values had been added again, though the friend was tagged.

| Way | Cause |
|---|---|
| The tag was made before a backup, and again after it | The recovery skipped a tag that the backup had |
| The call went through 0.8.0, and the tag through 0.7.0 | That release ignores a `repeat`, and `expire` trusted the tag's `holds` |
| The call was 0.7.0's, and a restore followed the upgrade | Only its receipt showed it, and no note has receipts |

**Fix.** `expire` now works out from the friend's changes which calls count for a tag, so it needs no word from the tag's writer. That mends the first two.
For the third, the first node writes what the receipts show into the tag, as `holds_until`, and into a note. It looks whenever a tag or a member changes, so within a second of its upgrade.

**Turned down.** Holding all of 0.7.0's snapshots for every old tag after a restore would need no new field, but `expire` could then never free them.

**Left.** A catalog that is lost before any first node has run 0.8.0 takes the later receipts with it. Nothing on the disks shows those calls. `test_it_does_if_the_catalog_was_lost_before_the_upgrade` is expected to fail.

**Cost.** A tag also holds the snapshot of a call that changed no value and came after it, until the friend next changes. The manual promises that, and a test of the client found it missing (V14).

**Tests.** `test_a_tag_still_holds_after_a_restore[True-True]`, and `test_it_still_does_after_a_restore_without_the_receipts`. The tester's cases for all three ways failed before, and pass.
