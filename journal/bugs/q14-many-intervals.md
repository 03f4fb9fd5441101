# Many intervals biased live time

**Found by** the tester of analyses.

**How it showed.** By the minute it added up to 3% too much, and 11,000 minutes had events but no live time.

**Cause.** An interval got as few as one probe, and paid nothing if that fell in exactly dead time.

**Fix.** Each gets 64, and one with none tried pays what the others do. It changes the plan, so it waits for `finalise`; until
then such a call is refused with the number of probes to give.

**Cost.** Up to 6.4 million probes for 100,000 intervals.

**Test.** tests/search/test_live_time_places.py: `test_many_intervals_add_up_to_the_whole`.
