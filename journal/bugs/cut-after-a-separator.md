# A file that was cut after a separator got no warning

**Found by** the list for 0.9.0, B60.

**How it showed.** The last event loaded with a NaN, in silence. A quality cut within a number was as silent.

**Cause.** The warning asked whether the last byte was a digit.

**Fix.** It asks whether the last line has its end, and TOML files get it too.

No more is possible (N7). A file cut after `12` of `12.75` is, to the byte, a finished file without a last line end, which spreadsheets and editors save. So is a time that was printed coarsely the same as an exact one.

**Test.** `tests/client/test_all_metadata.py`.
