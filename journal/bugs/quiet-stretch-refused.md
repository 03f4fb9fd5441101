# `max_silence` refused a run with a quiet stretch

A part of R3 of the list for 0.8. It came of [the fix of E10](max-silence-hides-trips.md), and a test of that found it.

**How it showed.** A source of 500 Hz was taken out of a detector of 10 Hz. With `max_silence="30 s"` the rates were refused, though 0.7.0 had them right.

**Cause.** Silences are judged by the run's mean gap, so half of the quiet gaps were silences. A count of those that "only just" counted then refused the call.

**Fix.** The events between the silences are counted. Silences between which the rate stays under half of the usual make one lull. A lull of over 40 events has a mean gap of its own, by which its outages are found, and the rest of it is live.
If it has fewer, or if `max_silence` is under ten of its gaps, it is taken out whole. Either way no rate rests on its short gaps alone. That also mends 0.7.0, which gave a quiet stretch far too high a rate under the `max_silence` that it advised.

**Considered.** The events on each side of a silence tell an outage from a quiet gap, but not if the outage has a few strays. Leaving all shorter silences live is E10.

**What it can't tell.** A part that is off but gives a steady trickle looks like a lower rate. Where the rate is only five to ten times lower, a lone long gap is still taken out, which moves the rate by less than its error.

**Cost.** One count of single events for each part that has several silences of its own.

**Tests.** The two with `quiet_stretch` in `tests/search/test_advised_rates.py`.
