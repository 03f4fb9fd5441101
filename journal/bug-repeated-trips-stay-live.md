# Trips that followed each other closely stayed live

The rest of E10 of the list for 0.8, found by a test of the clients.

**How it showed.** A module of 30 Hz was on for 0.5 s and off for 10 s, again and again. With `max_silence="30 s"` it had 1.07 Hz of pairs for 2.5.

**Cause.** Each stretch between two silences had to prove alone that it came at the full rate, which takes 40 events. Shorter ones joined the silences into [a lull](bug-quiet-stretch-refused.md), and a lull is live.

**Fix.** They prove it together (`Silences::at_full_rate`), with the same 40 events and the same half of the rate. One with less ends the count. In a true lull nearly every stretch has less, since its gaps go up to 40 usual ones. One that is shorter than a usual gap counts neither way.

The new test showed a second cause. The whole detector's silences outside the scope were left out, so a gap in `per` or `times` looked like a low rate. With `max_silence` all now count, as a part's did.

A third left rows of short stretches too high: 333 Hz for 300, at 12 events each. A stretch is live from its first event to its last, which loses a mean gap at each end, yet only the first was left out of the count. Now both are, as is a pair whose delayed event is the last. 0.7.0 has that fault too.

| Considered | Why not |
|---|---|
| Taking every lull out whole | The time after a source is taken out would have no rate |
| One verdict for the whole lull | Trips may lead straight into a quiet stretch |
| The chance that all events miss the silences | A quiet stretch of pairs fails that test too |

**What it can't tell.** A part that gives only one or two events between trips still looks like a lower rate.

**Tests.** `test_trips_that_follow_each_other_closely_are_not_live`, `test_the_events_that_bound_a_trip_do_not_raise_the_rate` and `test_a_quiet_stretch_after_such_trips_is_live` in `tests/search/test_advised_rates.py`.
