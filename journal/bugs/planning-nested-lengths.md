# Planning tripled with each length about a length

**Found by** the list for 0.9.0, B93.

**Showed as** a search of 1,200 bytes that kept a core of every node busy for good.

**Cause.** A centre was estimated as a part of the length, of the sum of its first two squares, and as an operand.

**Fix.** `Estimates` keeps the estimate of each centre. The results are the same.

**Cost.** None.

**Test.** `LengthsAboutLengthsTakeStepsInProportion` in `tests/unit/expr/analysis_test.cc`, and the first test in `tests/limits/test_large_searches.py`.
