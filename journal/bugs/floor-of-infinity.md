# `floor` of an infinity was NaN

E15 of the list for 0.8. Drawn searches against a new reference found it: `floor(charge / hits) >= 3` dropped the events with no hits.

**Cause.** `floor(x)` was built as `x // 1`, which goes through `fmod`.

**Fix.** `floor` is an operation of its own. Making `inf // 1` infinite would have been shorter, but Python and NumPy give NaN there.

Holding every function against NumPy on odd values showed more of the kind, all mended:

| Was | Is |
|---|---|
| `-5.0 // inf` was NaN, and `-1.7e308 // 1.5e308` overflowed | -1 and -2 |
| A 0 from `%` or `//` could have the wrong sign | As in NumPy |
| `null ** 0.0` and `1.0 ** null` were null | 1, as for NaN |
| `(-inf) ** -2**63` was infinite, by the C library's `powl` | 0 |

**Cost.** None: `floor` no longer calls `fmod`.

**Test.** `test_each_function_gives_the_references_value` in `tests/search/test_odd_values.py`.
