# Pickled parts fetched a record twice

**Found by** the list for 0.9.0, B52. It took a near that picks all, with a column named `time`.

**Cause.** The pickle took that column for the third event's time, and left out earlier rows that mattered.

**Fix.** With a third event, a pickle keeps all earlier rows.

**Tests.** `test_pickled_parts_share_records_beside_a_nears_column_named_time`.
