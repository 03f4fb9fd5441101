# A friend's tag that held nothing

D2 of the list for 0.8, and the lead about `Addition::commit`. **Found by** a test of deleting.

**How it showed.** After the same values were added to a later snapshot and tagged, `expire` took that snapshot. A tag whose snapshots had expired was made without a word.

**Cause.** A call that changed no value recorded no `of`. The tag skipped what had expired, and the commit did not look at `of` again.

**Fix.** Such a call makes a change with a `repeat`, which keeps the friend's snapshot id and is noted, so it outlasts a restore. Tagging again extends a tag.
A tag is refused if the last call's snapshot has expired, or if it would hold the events of some run in no snapshot. The commit guards the expiry of `of`.

0.7.0 left only a receipt for such a call. A tag on the snapshot that it returned holds all that `of` could have been then. [A restore lost this](friends-tag-loses-its-hold.md) at first.

**Options that were left.** A new version for each such call breaks "the same values again change nothing". Refusing if any call's snapshot has expired would make a friend that grows nightly impossible to tag.
The change first had neither runs nor a removal, but the recovery of 0.7.0 reads the first run of such a change. So it has an empty removal.

A tester found that the first fix could refuse to repeat a tag, and compared runs without their `Pedigree`. tests/friends/test_corners.py has both.

**Cost.** A change and its note for each call that changes nothing.

**Tests.** tests/friends/test_expiry.py and tests/formats/test_friends.py.
