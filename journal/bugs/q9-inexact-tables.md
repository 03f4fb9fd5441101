# Tables rounded times, and converted units inexactly

- **Found by** the analysis tester.
- **Seen:** `time + delay`, with whole nanoseconds from a table, was rounded to 256 ns: 570 pairs for a true 235. A table's 700 keV was 0.7000000000000001. The third part is in bug-q19-large-integer-bins.md.
- **Causes:** a table's values were always floats, in the client too. They were multiplied by the unit as a float. Any float could be added to a time.
- **Fix:** values convert by their decimal digits. A table of whole nanoseconds, or of whole numbers beyond 2^53, holds integers. The client sends large integers as they are.
  Adding a float to a time since 1970 is refused, with the ways on, so a table of fractions or a float column can't round it either.
- **Not taken:** reordering sums so that times cancel first. It would be exact for fractions too, but the sketch's estimates and live time's reading of cuts rely on the written order.
- **Left:** a date in a column of your own is not known to be one, so a float may still be added to it. Nor is `time` less an int64 column.
- **Cost:** such a table's quantities are int64 with null, and not float64 with NaN. Until an upgrade is finalised, a table whose values 0.5.0 would change is refused.
- **Tests:** tests/search/test_exact_numbers.py; tests/unit/search/exact_numbers_test.cc.
