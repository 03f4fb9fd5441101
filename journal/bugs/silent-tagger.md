# Time without the muon tagger was live

E13 of the list for 0.8, found by a test of rates, and the part of M2 about noise.

**How it showed.** The tagger missed 200 s, and the rate was 40% high, if a module was off too or if the veto cut on a charge. So too with a cut on energy, with one module's tagger, and with `runs` set to the very run that had none.

**Cause.** Any part's silence explained any other silence. And a veto's events were watched only as values of an integer column.

**Fix.**

- Parts explain a silence only if those that were on owed no more than 40 such events (`Silences::unexplained_by_parts`). Asking that every part which ever gives one is off would refuse a pool's outage, beside modules with a rare muon.
- `silent_needs.cc` takes a census of each veto's events, for the detector and by part. A burst is no silence, nor is that of a part whose pairs the search leaves out.
- If the scope has none at all, it looks at four runs on each side. It refuses only if most of all those runs have some, so that a source in one neighbouring run refuses nothing.
- The advice is `times`, or the veto's cut as an `efficiency`, which keeps the veto's cost.

**A failed try.** The old advice, `parts="flags"`, took the place of `module`, whose veto then asked for `parts="module"`, without end. The drawn test found that.

**A test of the fix** found that the advised `efficiency=["flags"]` still hid one module's tagger, so a column that a veto reads is now declared by value.
Its other two finds are mended in [a dead tagger, or no beam](dead-tagger-or-no-beam.md) and [advice in a circle](advised-parts-circle.md).

## M2: what live time misses

**A part that gives only noise** was held to have no fix, since it looks like a sound part whose source is off. That is so for one part. But a reactor is off for all parts at once. The same census now refuses if a member's events cease in one part, while another has them throughout.
At first it went by the part's own rate, which refused a strong source in one module. A part now owes only the share that the steady parts give.
A detector of one part, or one whose parts all fail together, still gives the events of a stopped source, and no rule can be right for both.

**Outages of under 40 mean gaps** were not tried again: [silent clauses](silent-clauses.md) shows that none can exist. **Cuts by place** stay open: see [a thinned place](thinned-place.md).

**Cost.** One census on the sketches for each veto, and for each member if there are several parts. Nodes remember it. It was not timed. Nodes of 0.7.0 take no share in it.
A veto whose events truly come and go is now refused until that is declared, as it was for a flag.

**Tests.** Those of `tests/search/test_advised_rates.py` with `tagger`, `noise` or `come_and_go` in their names, and the drawn one.

**Open.** `tests/search/test_blind_spots.py` has two expected failures. A tagger that is dead everywhere and throughout gives 28 Hz for 20.
A right rate is refused if a source adds as many pairs as a veto took before its events ceased.
