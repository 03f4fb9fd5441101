# A dead tagger passed in a run with fewer pairs

The rest of E13 of the list for 0.8, found by a test of the clients.

**How it showed.** `runs=[2]`, with the reactor off and the muon tagger dead, gave 3.2 Hz for 1. The runs around it had 10 Hz.

**Cause.** [The trial](dead-tagger-or-no-beam.md) took any fall of the rate as proof that the false pairs had gone with the veto's events.

**Fix.** A fall proves that only if the rate is too low to hold them. Otherwise the call is refused, unless the veto drops no more pairs than chance and the rate's error allow.

**Considered.** Refusing every fall is simpler, but a run without beam usually has fewer pairs.

**Cost.** A run without beam is now refused if its rate is lower than its neighbours', yet above what the beam's veto drops there. No data tell it from a dead tagger. The message names the `efficiency` that settles it.

**What it can't tell.** True pairs that fall by just as many as the false ones add. Nor one dead tagger of several, in a run whose whole rate is below what they drop together.

**Tests.** The two with `reactor` in `tests/search/test_hidden_taggers.py`.
