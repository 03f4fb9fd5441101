# Large integers were binned as floats

- **Found by** the engine tester, and the analysis tester.
- **Seen:** a uint64 beyond 2^53, such as `event`, fell in the wrong bin. So did any integer if one edge was 2^63 or more, in tables too.
- **Cause:** exact edges were int64s, and only an int64 axis used them.
- **Fix:** exact edges have 128 bits, and every integer axis uses them. An edge that is given as a uint64 is read exactly.
- **Cost:** a histogram or table by `time` compares 128 bits. Until an upgrade is finalised, the cases that 0.5.0 gets wrong are refused.
- **Tests:** tests/search/test_exact_numbers.py, `test_integers_are_binned_exactly_beside_any_edge`; tests/unit/search/exact_numbers_test.cc.
