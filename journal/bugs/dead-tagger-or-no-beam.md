# A beam that was off was refused, and one module's dead tagger was not

R2 and a part of R3 of the list for 0.8, found by a test of [the fix of E13](silent-tagger.md), and that test's lead about two taggers.

**How it showed.** `runs=[3]` was refused if the beam of a veto was off in that run, though 0.7.0 had answered rightly. It gave 13 Hz for 8 if one module's muon tagger was off.
With `charge > 50 or top > 50`, the death of one tagger went unnoticed.

**Cause.** A veto's events alone were judged, and they are the same for a dead tagger and for no beam. The runs around the scope were looked at only if no part had any. And only the whole cut was watched.

**Fix.** The pairs decide (`veto_trial.cc`). Three rates are taken: in the silence, where the veto has events, and there without the veto. The last two say how much a dead tagger would add.
The silence stays live if that is less than the error, or if the first rate shows that it was not added. All the vetoes in doubt are left out together, since two that tag the same muons would each seem idle.
If the search has no rate beside its scope, the three are taken without its cuts on the run, the time and friends.

With that, more can be looked at without refusing more: the neighbouring runs whenever some part has few such events; the other parts, by their sizes, for one that never has any; and each term of an `or`, a `max` or a sum that reads other columns than the rest.

| Considered | Why not |
|---|---|
| Dropping the look at the neighbours | A tagger that is off for the one run in scope gives a rate 40% high again |
| Only asking whether the rate rose | A calibration run without beam would be refused |
| Only asking whether the veto drops true coincidences | A beam that makes false pairs would be refused whenever it is off |

**What it can't tell.** A beam that makes false pairs, and is off while a source is in, is still refused. So is any silence within the scope in which the rate falls far, since a detector that gives only noise looks so.
A tagger whose false pairs are within about three errors of the rate passes.

**Cost.** Three inquiries for each part or detector with such a silence. A census on the sketches of up to eight more runs if a part has under 80 of a veto's events, and one for each tagger. Of that test's 372 ordinary requests, 0.7.0 refuses 137, and this 130, none of them newly.

**Tests.** In `tests/search/test_advised_rates.py`: `test_one_modules_tagger_that_is_off_in_all_of_the_scope_is_noticed`, `test_a_veto_whose_events_are_truly_gone_refuses_nothing`, `test_one_of_two_taggers_that_dies_is_noticed` and `test_two_vetoes_do_not_vouch_for_each_other`.

**A test of the fix** found that a source in another run, or the background of a dropped cut, hid a dead tagger. Runs far above the median are now left out, and without a cut only a rate that shows the tagger alive counts (`test_hidden_taggers.py`).
