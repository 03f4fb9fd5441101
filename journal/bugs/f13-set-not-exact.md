# `--set` was exact only on the way to `time`

**Found by** the tester of files.

**How it showed.** `(stop - start) * 1 s` on decimal seconds gave 238 for 50, and `sec * 1e9 + nsec` was rounded to 256.

**Cause.** Other steps saw decimals only after rounding, and an exact result was rounded into float64 unchecked.

**Fix.** Every step sees unrounded decimals, and CSV columns that any step reads are sent as decimals. An exact result between
2^53 and 2^64 that float64 would move is refused.

**What failed or was turned down.** Making such a column int64 would change the type of columns that load rightly, and a type may
not depend on the values. A step that only serves to make `time` is still stored rounded: refusing it would break loads whose
times are right.

**Cost.** CSV columns that a step reads parse more slowly. A column derived from decimals may differ in its last bit from 0.5.0's,
so repeating such a load can conflict.

**Test.** tests/unit/expr/derive_test.cc: `EveryStepSeesDecimalsUnrounded`, `AWholeResultIsNotRoundedIntoAFloat`.
tests/client/test_sources.py: `test_only_what_a_step_reads_is_read_as_decimals`.
