# A sweep's value was torn apart in a table's edges

**Found by** a tester. `-{z}` with `1.5 m - 50 cm` gave -2 m.

**Cause.** `edges`, `per` and `longest_gap` were taken for plain text, but the cluster reads them as expressions.

**Fix.** They get parentheses, unless the filled text is a date.

**Tests.** `test_limits_are_expressions_unless_they_are_dates`.
