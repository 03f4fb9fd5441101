# Quotients of a time were followed by their text

**Found by** a tester of the fix for [large integers](large-integers-as-floats.md). `floor(time / 25 ns)` was still noise by way of a near's column, `where`, `abs` or `max`, and `time / 25 ns >= ticks + 1` passed half the events. The same fix refused the harmless `energy / 1 MeV > 5 - (time / 1 d - 19000) / 1000`, and a sweep's table cast integer edges to another search's floats.

**Cause.** The check looked for `/` on both sides of an operator, through sums only, and knew neither types nor sizes.

**Fix.** A value is followed through sums, choices, constant factors and a near's columns, to the quotients and products that it is made of. The plan keeps those that turn an integer into a float, so `time * 40 MHz` counts too. A difference or comparison is refused only if both sides are large for an event in reach, and a plain integer counts as a side. A sweep picks one type of edges for all its searches.

**Cost.** `floor(time * 1e-9)` is refused, as `floor(time / 1 s)` is. `time / 1 us` beside a value under 2^53 stays a float, 250 ns coarse.

**Tests.** `test_exact_numbers.py`.
