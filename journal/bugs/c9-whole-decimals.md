# Whole decimals were rounded over plain Flight

**Found by** the client tester.

**Showed as** counters above 2^53 that came back as floats.

**Cause.** Only the Python client made such a column int64.

**Fix.** The node does, and refuses a null or a value beyond int64, as the Python client does.

**Cost.** Such a load by 0.5.0 has a float column, so repeating it now is a conflict.

**Test.** `test_decimals_without_decimal_places_are_stored_exactly_or_refused`.
