# The advised `max_silence` made outages live

E10 of the list for 0.8, found by a test of rates that followed a refusal's advice.

**How it showed.** Beside a slow module the advice was `max_silence="100 s"`. A fast module's trips of 40 s, 2,400 of its mean gaps, were then live, and its rate was 35% low. Pauses of the whole detector went the same way.

**Cause.** The one length must suit the slowest part and run, and giving it switched off the check of all shorter silences.

**Fix.** `max_silence` takes out what is longer than it, and also every silence that would be refused without it (`Outages::find_lost_times`). A pause in a run with declared time stays live unless it is longer.

| Considered | Why not |
|---|---|
| Better advice | No one length suits 0.3 Hz and trips of 40 s. A user's own guess would stay wrong |
| Refusing the shorter silences | `"10 s"` beside one hiccup of 2 s was right to 0.2%, and would be refused with no length left to advise |

**A new bug.** A test of the fix found 27 Hz for 10 after a source was removed: the longer gaps of the quiet stretch were taken out, and the shorter ones left. The first cure was a refusal, where 0.7.0 had been right. [The second](quiet-stretch-refused.md) answers.

**Cost.** A long `max_silence` no longer keeps a pause live. `live` does that for the detector, and `efficiency=["module == 9"]` for a part. `test_closure.py` asserted the old way, a pause of 1,000 mean gaps that stayed live. It now asserts both cases.

**A lead, confirmed.** `gap_margin` did not follow a silence that was taken out, though a muon in it is as unseen as in any gap. It does now, and the advised `times` leave the margin out too.

**Tests.** `tests/search/test_advised_rates.py`: `test_a_max_silence_that_suits_a_slow_module_takes_out_shorter_outages`, `test_a_margin_follows_a_silence_that_is_taken_out`, and the drawn one.
