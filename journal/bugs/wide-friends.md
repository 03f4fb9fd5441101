# Wide friends cost their square

G5 of the list for 0.8. A stress test found it.

**How it showed.** 100 rows took 0.5 s of CPU with 4 friends of 498 columns, and 123 s with 24.

**A wrong guess.** Reading had blamed the look-ups by name in `JoinedColumns::widened` and `schema_of`. Making both linear changed nothing. They were 1.4% of a profile with 12 friends.

**Cause.** Over half of that profile was copying and emptying a `std::set`. A result's values were read together, but each column's nulls were read by themselves, and each such read copied the set of all columns. Behind that lay four smaller squares:

| Square | Now |
|---|---|
| Each of a part's columns was gathered by itself, which parses all lanes before it | One gather for a segment |
| Each column's nulls were kept in a list, which was searched for the next | They go straight to the result |
| `widened` and `schema_of` searched a growing schema | A set, and a map |
| The sketch, the reader and `narrowed_columns` searched a schema for each column | `ColumnFinder` goes on from its last find |

**Result.** CPU seconds for the 100 rows, one run each on three cores of a busy machine. The later runs had two schemas, which is the harder case.

| Friends | 2 | 4 | 6 | 8 | 12 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| Before | 0.11 | | 0.60 | | 4.0 | | |
| After | 0.02 | 0.06 | | 0.13 | | 0.23 | 0.58 |

**Left.** Each name that a search itself spells out, in a cut or in `columns`, still costs one pass over the schema.

**Test.** `tests/friends/test_wide.py`.
