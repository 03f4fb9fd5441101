# The sketch decided whether mixed types were refused

- **Found by** the engine tester.
- **Seen:** where `module` is int8 with -1 in one run and uint64 in the next, a count was answered with the sketch and refused without it.
- **Cause:** a value that the common type can't hold was refused whenever its row happened to be read.
- **Fix:** reading only notes such values. They are refused if they are in the result, or if an expression reads the column and the event is in reach, by the same check as a table's keys.
- **Not taken:** answering, which would need a column type of 128 bits.
- **Cost:** some searches that the sketch let through are now refused. Without a sketch, the check reads such a column for every event in reach.
- **Test:** tests/unit/search/layouts_test.cc, `Layouts`.
