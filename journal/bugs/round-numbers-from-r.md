# R's `1e+05` was no event number

J5 of the list for 0.8.

**Found by.** A test of files.

**Seen.** One such cell made `event` a float, and the advice, `event = row`, renumbered all events. In `flags` it changed the type.

**Cause.** Only `7.0` and NumPy's form counted as whole. The advice for a missing column served for a float one too.

**Fix.** In `run`, `event` and `flags`, a cell with an exponent is whole if it has all its digits, or is R's form: shorter than the plain number, with under six digits. The advice for floats is `event = event`.

**Other tries.** Taking every whole value would take C's `1.23457e+06`, which was rounded. Other columns keep their rule, or files that were loaded would change their types.

**Cost.** `flags` from such a file is now an integer, so loading it again is a conflict.

**Tests.** `tests/client/test_csv_headings.py`.
