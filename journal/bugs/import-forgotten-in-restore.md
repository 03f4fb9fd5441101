# A restore lost what imports had said

**Found by** the list for 0.9.0, B72 and B77, and lead N17.

**How it showed.** A table fetched another event's record. No import ended, and each took `latest` back.

**Cause.** Numberings were written without a note. A removed tag was looked for in the log, which had lost it.

**Fix.** Numberings, tags and the sequence are fields of changes, which have notes. The server says which tags were removed.

**Cost.** None.

**Test.** `test_a_restore_keeps_all_that_imports_have_said`.
