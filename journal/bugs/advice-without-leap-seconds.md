# The step advised for GPS time left out the leap seconds

**Found by** a test of the fixes to files. 0.7.0 has it too.

**How it showed.** For `ns since GPS epoch` the advice added 315964800 s, so every time came out 18 s late. The same mistake was in four more places:

| The file says | Was |
|---|---|
| `s since 1958-01-01`, `since J2000` | Advised as if it counted no leap seconds |
| `s since 1970-01-01 TAI` | Refused with the right step, `- 37 s` |
| `GPS seconds`, `ns (gps)` | Advised only a factor, and then loaded ten years early |
| A start of 1451260818 | Advised as Unix time, though it may be GPS time |

**Cause.** An origin was only a date. Nothing knew that some clocks count leap seconds.

**Fix.** `sources/time_scales.py` reads the scale from the origin, the unit or an attribute. A step is advised only if the scale and its epoch are named, the first rows are from 2017 or later, and the user's step subtracts nothing that could be the lead.
Otherwise the message names the epoch and the lead. A unit in GPS time implies that epoch.

The first fix went by the epoch's name even in `UTC seconds since GPS epoch`, as a tester found. Two scales that differ now give no step.

**Options.** A table of all leap seconds could advise a step for older data too, but a file may span one, and only reading it whole would tell.
Refusing a step without the lead would refuse those who keep GPS time on purpose, as 0.7.0 let them.

**Cost.** No step is advised any more for a start that is a bare number and over ten years old, since it could be GPS time. Unix seconds of 2007 to 2016 in a unit like `s (GPS)` look like GPS time, and are refused with its step unless `0 s` is added. A further leap second would need a new constant.

**Test.** `tests/client/test_time_scales.py`.

## A unit that names GPS and no origin

**Found by** testers of the fix above.

**How it showed.** Unix seconds of 2014 in `s (GPS)` were refused with a step that put them in 2024. 0.7.0 loaded them rightly. And `GPS seconds (not UTC)` loaded ten years early, as in 0.7.0.
A comparison of 288 files and steps with 0.7.0 showed the same for `s (GPS clock)`, `GPS seconds since epoch`, and `timesys = "GPS"` without a unit.

**Cause.** An origin that was only implied was reported as if the file stated it. And it was implied only if the rest of the text was a known unit.

**Fix.** The refusal names both readings, with the year and the step of each. If either step needs a guess, it gives both in words only, since one step alone would pass for the right one.
Where the unit can't be read, the user's step gives its size. A scale after `not` is not named, and GPS after `Unix` or `UTC` only set the clock.

**Options.** The expected failure wanted `s (GPS)` to load as Unix time. But the same bytes are GPS time of 2024, which would then be ten years early without a word. That test now follows both steps.

**Cost.** Unix times from before 2017 in the further units need `0 s` too.

**Left.** A group's or table's `time_unit = "GPS seconds"` is not read. Taking it as every column's scale would also reach the corrections beside the time. It has an expected failure.

**A false refusal.** A tester of that fix found `t * 1 s + off * 1 s` refused under `timesys = "GPS"`, though the column `off` held the epoch: only constants counted as dates. For a column without a readable unit, the other columns' first values now count too.
They are summed, so that `stop - start` is no date. With a unit like `GPS seconds`, such a step still needs `0 s`. The test is `test_a_column_may_add_the_epoch_but_a_correction_does_not`.
