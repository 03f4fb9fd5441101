# CSV numbers that a step reads were stored one float off

**Found by** the tester of the fixes to writes and files.

**How it showed.** With another file of the run in floats, 0.5 was stored as 0.49999999999999994. And `-0.000` lost its sign,
which turned `atan2` round. 0.5.0 had neither.

**Cause.** The fix for [F13](f13-set-not-exact.md) reads such columns as decimals. Arrow's cast from those does not round to
the nearest, and they have no -0.

**Fix.** The cast goes by way of text. A column with a -0 is read as floats, unless it makes the time.

**Cost.** A file whose first -0 comes late is read twice.

**Test.** tests/client/test_csv_layouts.py: `test_what_a_step_reads_keeps_its_value_beside_floats`.
