# A table that is 0 in places did not narrow the volume

**Found by** the tester of analyses.

**How it showed.** 353 Hz for a true 234, where NaN in the same cell was right.

**Cause.** Only edges and NaN were spelled out as cuts.

**Fix.** Where a test can't pass at 0, `table != 0` is written beside it. Cuts with a table by place whose values differ tenfold are checked
against the events too, which finds a gain of 0.01. It changes the plan, so it waits for `finalise`; until then it needs `volume`.

**What failed or was turned down.** Marking the new test as implicit made the compiler take it for a float used as a bool, and
refuse it.
Checking every calibrated energy against the events refused a valid live time in test_harsh.py, where that energy keeps to the walls.

**Cost.** None.

**Test.** tests/search/test_live_time_places.py: `test_a_table_that_shuts_a_place_narrows_the_volume`, and the test of
corrections.
