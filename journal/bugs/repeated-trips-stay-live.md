# Trips that followed each other closely stayed live

The rest of E10 of the list for 0.8, found by a test of the clients. The first fix was undone. The second and third refuse where the events can't tell, and leave a part **open**.

**How it showed.** A module of 30 Hz was on for 0.5 s and off for 10 s, again and again. With `max_silence="30 s"` it had 1.07 Hz of pairs for 2.5.

**Cause.** Each stretch between two silences had to prove alone that it came at the full rate, which takes 40 events. Shorter ones joined the silences into [a lull](quiet-stretch-refused.md), and a lull is live.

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

**Two fixes stay.**

- Bunches of over 20 events failed in the same way before that try, since the rule for lulls came in this round: 891 Hz for 30. A stretch now counts as at most one event and what the full rate gives in its length.
  Capping only the proof left 876 Hz, since the bunches still shortened the lull's mean gap. A cap of twice the full rate left 44 Hz.
  That left bunches of 20 events in 20 ms 23 to 43% high, where 0.7.0 is right.
- The last event before each silence was counted, though it stops the clock. That was 1.7% at 60 events between trips. Neither of a silence's two events now counts.

**Cost.** `rates` counts up to one event's pairs fewer for each silence that it takes out.

## The second fix

**Why long bunches failed.** The guess was that two which touch split the lull. They do, but there was a second cause: the lull's outages were found by its time over its events, which bunches shorten. At 30 events a bunch, any gap over 1.3 mean ones was an outage.
A lull now has a usual gap, found as a run's is. And the full rate ends it only by outlasting its mean silence.

**Trips or bunches.** Long stretches at the full rate speak for trips. Many silences with the lengths that chance gives speak for bunches. With one sign the call is answered. With both or neither it is refused, and the message gives the declaration for each reading (`lulls.cc`).
A shorter `max_silence` is advised only once it has been tried on those silences, and else the `times` without the lull. Beside a slow module, a fast one's trips made a lull of the whole detector, which hid them. So each part is then judged too.

| Considered | Why not |
|---|---|
| Refusing every lull whose events come at the full rate | A background of bunches after a source, which 0.7.0 answers rightly, would always be refused |
| Better advice alone | The advice for one module's outage would hide another's trips |
| The shortest silence, or the variance, as the test of chance | One stray event or one long trip would fool them. The quartiles take more |
| Weighing the stretches by their capped counts | Two dense bunches close together outweighed all single ones, and right rates were refused |

150 drawn detectors of each kind, all near this ambiguity, were asked with four values of `max_silence` by someone who follows the true reading. Of 600 answers, these were over 4% off:

| | 0.7.0 | Before | Now |
|---|---|---|---|
| Close trips | 261 | 137 | 37 |
| Quiet stretches, most with bunches | 51 | 105 | 55 |

**Cost.** About 50 of those 1,200 calls were right and now take one refusal. Under a lull of the whole detector, each part costs one count of single events.

**Open.**

- Bunches of over 40 events that are few or regular pass for trips. So do about ten smaller ones in a short lull. 0.7.0 is right there, but they are the very events of [E10](max-silence-hides-trips.md).
- Short stretches between trips of random lengths pass for bunches.
- Trips that are a run's usual gap are no silences. The refusal of a short `max_silence` now says that the longer one leaves them live, and to shut them out by a gate.

**Tests.** Those with `bunches` or `trips` in `tests/search/test_advised_rates.py`. Two are expected to fail, for the first two open cases.

## The third fix

A tester of rates found three more wrong answers. 0.7.0 has the first two right.

| How it showed | Cause | Now |
|---|---|---|
| A minute of 0.5 Hz between two sources: 98.7 Hz for 40.3, even under `"1 h"` | A lull of up to 40 events was taken out whole. So was one whose mean gap is over a tenth of `max_silence` | Both are refused with the two readings, if most of their silences are under `max_silence` |
| A strong source, a weak one, then the background, whose row was 43 to 55% high | The two lower levels made one lull, and the lowest one's long gaps were its outages | A lull's outages are judged as a run's silences are, with its own rate for the full one |
| Two trips right after a quiet stretch: 60 Hz for 100 | The second fix joined them to the lull | A silence with the full rate on both sides is a trip if it lasts ten of the lull's usual gaps |

The tester's 1,464 drawn rates, asked by someone who follows the advice:

| | 0.7.0 | Second fix | Third |
|---|---|---|---|
| Wrong at once | 197 | 56 | 17 |
| Wrong after a refusal | 29 | 31 | 47 |
| Refused at first | 292 | 334 | 392 |

Of those 47, 34 have a quiet stretch and trips in one part, and the script answers "off" for both. Five have true gaps longer than the `max_silence` that was given. Eight have trips through most of the run.

| Considered | Why not |
|---|---|
| Keeping a lull of few events live | An outage with strays gives the same events |
| Refusing every lull of few events | Two trips half a second apart were answered rightly. They still are, since their events come at the full rate |
| Refusing few or regular long bunches | Ordinary repeated trips are the same events, and would all be refused |

**Cost.** Four of the 1,464 were right and now take a refusal.

**Open.** The three cases above. The third now has its expected failure too, `test_trips_that_fill_a_run_are_not_live`. Of the 17, six are repeated trips within a quiet stretch, which stay live.
The short `max_silence` that is advised for a part's trips still takes out its quiet stretch as well.

**Tests.** From `test_a_short_or_slow_quiet_stretch_is_not_taken_out_unasked` to that expected failure, in `tests/search/test_advised_rates.py`.
