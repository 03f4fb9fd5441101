# An import opened a restricted dataset's friend

**Found by** the list for 0.9.0, B74.

**How it showed.** A barred user read its values at the second site.

**Cause.** The friend's own readers ended the check before it came to the dataset's.

**Fix.** The switch checks every source that was hidden at the first site.

**Cost.** None.

**Test.** `test_a_friends_own_readers_do_not_open_it`.
