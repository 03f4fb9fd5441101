# A huge or tiny CSV number that a step reads was stored as another

**Found by** the tester of clients and searches, on 0.6.0.

**How it showed.** With `--set 'half = fit / 2'`, a `fit` of 1e68 was stored as 4.6e36, and 1e-295 as 0.

**Cause.** The fix for [F13](f13-set-not-exact.md) reads such columns as decimals, and trusted Arrow to refuse what does not fit.
Arrow rescales in 256 bits and lets that wrap round.

**Fix.** A column is a decimal only if each cell's size, as a float, and its number of digits are within the type. Otherwise it is
read as floats, as it would be without the step.

**What was turned down.** Comparing the decimal with the float afterwards: Arrow would still be given powers of ten that its rescaling is not made for.

**Cost.** Such a column is parsed once more, as floats.

**Test.** tests/client/test_csv_layouts.py: `test_what_a_step_reads_keeps_its_value_at_any_size`.
