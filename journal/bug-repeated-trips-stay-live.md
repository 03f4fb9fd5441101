# Trips that followed each other closely stayed live

The rest of E10 of the list for 0.8, found by a test of the clients. **Open:** its fix was undone.

**How it showed.** A module of 30 Hz was on for 0.5 s and off for 10 s, again and again. With `max_silence="30 s"` it had 1.07 Hz of pairs for 2.5.

**Cause.** Each stretch between two silences had to prove alone that it came at the full rate, which takes 40 events. Shorter ones joined the silences into [a lull](bug-quiet-stretch-refused.md), and a lull is live.

**Tried** in `b1cf8097`. They prove it together, with the same 40 events and the same half of the rate. One with less ends the count. In a true lull nearly every stretch has less, since its gaps go up to 40 usual ones. One that is shorter than a usual gap counts neither way.

The new test showed a second cause. The whole detector's silences outside the scope were left out, so a gap in `per` or `times` looked like a low rate. With `max_silence` all now count, as a part's did.

A third left rows of short stretches too high: 333 Hz for 300, at 12 events each. A stretch is live from its first event to its last, which loses a mean gap at each end, yet only the first was left out of the count. Now both are, as is a pair whose delayed event is the last. 0.7.0 has that fault too.

| Considered | Why not |
|---|---|
| Taking every lull out whole | The time after a source is taken out would have no rate |
| One verdict for the whole lull | Trips may lead straight into a quiet stretch |
| The chance that all events miss the silences | A quiet stretch of pairs fails that test too |

**Why it was undone.** A test of the fix took out a source of 1 kHz, and left a background of bunches: five events in 5 ms, once a second. They passed for stretches between trips, and the rate was 7 to 60 times too high, where 0.7.0 is right.
Those are the very events that a part of 1 kHz gives if it trips after each 5 ms, so no rule can be right in both. The old bug needs a `max_silence` that is longer than the trips.

It was taken for the milder one, on the wrong guess that no refusal advises that. But if such trips fill a whole run, they are its usual gap. A test of the undoing was advised 200 s for trips of 10 s, was refused anything shorter, and got 1.5 Hz for 30.
The message now says which silences the option leaves in. That is no fix.

**Two fixes stay.**

- Bunches of over 20 events failed in the same way before that try, since the rule for lulls came in this round: 891 Hz for 30. A stretch now counts as at most one event and what the full rate gives in its length.
  Capping only the proof left 876 Hz, since the bunches still shortened the lull's mean gap. A cap of twice the full rate left 44 Hz.
  **Still open, where 0.7.0 is right:** bunches of 20 events in 20 ms are 23 to 43% high. Probably two that follow each other prove the full rate, and split the lull.
- The last event before each silence was counted, though it stops the clock. That was 1.7% at 60 events between trips. Neither of a silence's two events now counts.

**Cost.** `rates` counts up to one event's pairs fewer for each silence that it takes out.

**Tests.** In `tests/search/test_advised_rates.py`, `test_trips_that_follow_each_other_closely_are_not_live` is expected to fail. `test_bunches_in_a_quiet_stretch_do_not_pass_for_trips` and `test_the_events_that_bound_a_trip_do_not_raise_the_rate` failed before their fixes.
