# Two valid calls got final errors across a restore

**Found by** the check of the promises, in eight restores under load. Nothing was lost, but a write must be safe to repeat.

| Showed as | Cause | Fix |
|---|---|---|
| A write with `raw_file` "needs the upgrade to be finished", for 30 to 75 ms after a restore without a backup | The catalog has the earlier level until the recovery finds the finalisation | `require_level` asks for a retry while a recovery is pending. `RecoveredLevel.*` |
| The retry of an `unpublish` was told that the version "has been unpublished" | A recovery brings back no receipts | It gives `dataset_revision`, as `delete` does, and succeeds if the version has gone since. So two at once may both succeed. `test_an_unpublish_whose_answer_was_lost_succeeds_across_a_restore` |

Both tests failed before the fixes. By reading, `delete` and `untag` already look for their own effect.
