# The samples of a live time passed the limits on memory

**Found by** a tester's lead.

**How it showed.** A live time with a changing cut asked the budget for a dozen bins, and could tally over 50,000 numbers. A sweep of 1,000 limits was admitted with that many for each.

**Cause.** `bins()` did not count the keys of the checks.

**Fix.** It counts all that the moved pairs can take, and the samples of 16 modules, since their number is not known before the events are read. A sweep over the limit is split by the client. One of a single search is never refused.

**Cost.** Such sweeps go in more requests, and fewer such live times run at once. The tally of many modules is still undercounted, but bounded: 2 million numbers, or 130 for each sample if that is more, in each of its two parts.

**Test.** tests/unit/search/live_time_test.cc: `CountsTheSamplesOfAChangingCutAmongItsBins`.
