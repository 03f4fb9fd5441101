# The new checks of live time refused ordinary searches

**Found by** the tester of the fixes to searches and live time.

**How it showed.** Ten seconds of a calibration source refused the whole scope. Three broken events with `module = -1` refused
`by="module"`. `delayed.z < prompt.z` and calibrated separations were refused.

**Cause.** A sample in the burst counted 130,000 events at one spot as evidence about the whole volume. Every value now has a live
time. Only bare columns counted as a separation.

**Fix.** No cell counts for more than four usual ones. A value without pairs whose live time is refused gets none, with a warning.
Any value of one member less the same of the other is a separation, and their order is left open.

**Cost.** One more try for each value that is excused.

**Test.** tests/search/test_live_time_places.py: the last two tests.
