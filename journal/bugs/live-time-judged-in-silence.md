# A live time with fine tables took ten times as long

**Found by** the tester of the fixes for [shut parts](shut-part-unnoticed.md) and [short stretches](shut-between-samples.md).

**How it showed.** With a gain table of 20,000 bins by time, one by module and a map of positions, a live time per 5 s took 203 CPU s for 26 in 0.6.1. The answer was right.

**Cause.** The gateway judged the samples within the call that makes the last batch, and sent no heartbeat meanwhile. So the client asked other nodes too, and up to all five did the same work. None of them could be stopped. 0.6.1 has this too, but judges a third of the samples.
The judging was also wasteful. It went through all sites for each tester, with a miss of the cache for each, appended values one by one, and looked up a column by name for each pair.

**Fix.** The report of a live time is made on a thread of its own, while heartbeats go out. A cancel, or a client that has gone, ends it before the next selection or part.
Sites are tried 1,024 at a time, columns are filled in place, and names are looked up once. The samples and the verdicts are the same.

**A wrong guess.** The added waits for first pairs were suspected. They are the smaller part, and stop at the usual pause points.

**What failed.** At first a cancel waited for the thread without heartbeats. The cancelled search was then answered all the same, since silence sends a client to another node.

**Cost.** One thread for each live time while it is judged. Side by side on a busy machine, by run: 4.0 s and 3.5 CPU s, for 2.2 and 2.4 in 0.6.1. Per 5 s: 21 s and 18 CPU s, for 20 and 28.
The judging has no time limit of its own. The limits on bins bound its samples, and the ten minutes for a batch of events never applied to it.

**Test.** tests/unit/search/live_time_test.cc: `StopsJudgingAChangingCutOnceAbandoned`. The heartbeats were checked by hand, since a test of them would depend on timing.
