# A sweep over friends could not be saved

J3 of the list for 0.8. **Found by** a test of friends.

**How it showed.** Saving ran the sweep, and then failed with `no snapshot or tag "{tag}"`.

**Cause and fix.** A saved sweep was written out point by point only if its names stood in a file's name. It now is for a friend's too.

**Test.** `test_a_sweep_over_friends_is_saved_with_their_snapshots`.
