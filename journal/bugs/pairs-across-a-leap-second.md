# Events a second apart became a pair across a leap second

**Found by** the list for 0.9.0, without a case, and N9.

**How it showed.** Under `time = gps(...)`, events 1.0002 s apart had a `dt` of 200 µs.

**Cause.** The index holds Unix time, which lacks the second. Only the events within it were refused.

**Fix.** The client names the leap seconds in such a load, and the cluster refuses a run that has events on both sides of one. The cure converts that run with the earlier lead, so each `dt` in it is exact.

Refusing the events within some distance of the leap was the first idea, but any distance is wrong for a longer window.

**What can't be mended.** Unix time must lose that second somewhere. It is now lost between two runs, so a pair with a member in each is still a second too close. Times that come as Unix time have lost it already, and nothing shows where.

**Test.** `test_no_pair_is_a_leap_second_closer_than_it_was` in `tests/client/test_time_scales.py`.
