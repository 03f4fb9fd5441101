# A date in a cut was worked out as a subtraction

**Found by** the fixer of the clients, as kin of a date in `--set`.

**How it showed.** `day > 2027-10-12` meant `day > 2005`, and so did a quantity or a `set` over plain Flight.

**Cause.** A date was noticed only as a mismatch of units, against a time.

**Fix.** The lexer refuses three whole numbers without spaces that spell a date from 1970 to 2099, with the year first or last. With `/` the day and the month must have two digits, since `2048/4/2` is likelier a quotient.

**Cost.** Such arithmetic needs spaces. A year with only a month is still a subtraction in a cut.

**Test.** tests/unit/expr/parser_test.cc: the refusals after `time > 2026-01-01`, and `NumbersThatSpellNoDateAreArithmetic`.
