# A commit's message passed for an import

**Found by** the list for 0.9.0, B73 and B84.

**How it showed.** An imported tag gave a local writer's events. A writer's import was denied after it had written.

**Cause.** The import's state was text that any writer could give, and its uploads needed only the role `write`.

**Fix.** The state is typed, and every step needs an administrator or the owner. Messages of the old form are refused, so those that exist are from 0.9.0. One that was forged then can't be told from a true one.

**Cost.** 0.9.0's client can't import into 0.10.0.

**Test.** `test_a_writer_neither_imports_nor_passes_for_an_import`.
