# `runs --lost` missed a friend's earlier additions

**Found by** a tester.

**How it showed.** After a write-off, searches with a friend failed in runs that the list left out.

**Cause.** It read the timeline, which has only the last addition to each run.

**Fix.** It reads all of the run's parts. An event that is lost in several counts in each, up to the run's events.

**Cost.** None.

**Tests.** `Losses.AFriendsIncludeThoseOfItsEarlierAdditions`.
