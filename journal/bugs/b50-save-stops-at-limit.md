# `save` stopped at 100 million rows

**Found by** the list for 0.9.0, B50. It failed and left no file.

**Cause.** It applied the limit of results in memory.

**Fix.** As for `stream`, only a `max_rows` that is given holds.

**Tests.** `test_save_has_no_limit_of_its_own`.
