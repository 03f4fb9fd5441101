# HDF5 files loaded with each other's origin

U8 of the list for 0.8, the rest of E8. A test of that fix found it. 0.7.0 has it too.

**How it showed.** With `START s + where(source == 0, 0 s, 3600 s)` and the files in the other order, both were an hour off.
With `START s + source * 1800 s`, the advice kept that shift beside each file's own date.

**Cause.** The `0 s` in the `where` passed for the waiver. The advice replaced one date and ignored the other offsets.

**Fix.** Beside a date, `0 s` waives only if it is in every branch. No step is advised where the steps' offsets differ.

**Not done.** A step that adds each file's own date may still add more to one file: that is how a cable's delay is written.

**Test.** `test_dates_that_are_not_the_files_are_refused_but_not_replaced` in tests/client/test_hdf5_meanings.py.
