# `int` hid the step of float times, and rounded exact ones

E6 of the list for 0.8.

**Found by.** A test of files.

**Seen.** `time = int(t * 1e9)` loaded float32 seconds, which step by 128 s, with no word. It rounded decimal seconds and integer milliseconds to 256 ns. `event = int(id * 1.0)` rounded beyond 2^53. A float16, or a float32 appended beside a float64, passed for the wider type.

**Cause.** The exact evaluator's switch had a default, which worked on float64 columns and called any integer result exact. An integer column between two steps forgot its step too. The client widened floats before the cluster saw them.

**Fix.** The switch has no default. `int` is exact, and `//`, `%`, `abs`, `min`, `max` and `where` keep a decimal's digits. Every operator passes on its operands' step, also through bits and integer columns. The client checks the step of a float that it widens (`narrow_floats.py`).

**Other tries.** A case for `int` alone leaves `int(t * 1e9) | 0` open, so an operator that works as in a cut is handed the exact result of each `int` below it. A decimal is held in a 113-bit float, so `int` needs a tolerance. The fixed 2^-44 that times use would make `int(0.99999999999999)` 1, so it follows the size of what was cancelled. Carrying every step would refuse `int(sec) * 1 s` for whole floats, which count as exact.

**Cost.** A step on floats carries one more double for each value. It was not timed. Loading a file again with such a step is a conflict where 0.7.0 had rounded. Comparisons in a step still work on float64, as in a cut.

**Tests.** `derive_test.cc`; the drawn `test_no_time_is_further_off_than_the_step_that_was_accepted` in `tests/ingest/test_stated_units.py`.
