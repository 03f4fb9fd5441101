# A fiducial cut on both members was left out of the probes' volume

**Found by** the tester of analyses.

**How it showed.** `max(prompt.r, delayed.r) < 2.5 m` gave 9.0 Hz for a true 12.2. A sideband in distance was 14% low.

**Cause.** The volume kept only tests of one member's position alone, and took every other for an efficiency.

**Fix.** The default is turned round. A test of positions alone places the probes, with both members at one point. A separation,
or a correction of an energy or by a table, is an efficiency, and the events are checked against it. Any other test that reads a
place needs `volume`. A lower limit on distance is refused where vetoes look around both members. It changes the plan, so it waits
for `finalise`; until then a cut on both members needs `volume` too.

**What failed or was turned down.** Demanding `volume` for every mixed test would refuse a calibration written as a formula, so
the kind of the comparison decides. Giving probes two points would need the pairs' spread of distances, which no search states.

**Cost.** Some searches need `volume`. Accidentals without any cut on distance are still probed at one point.

**Test.** tests/search/test_live_time_places.py: the tests of both members, of a place that depends on more, and of members far
apart.
