# A saved comparison fetched nulls for records that exist

C2 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** If one side was searched with `columns`, its records and times came back null. Joined results did the same.

**Cause.** Joining fills missing columns with nulls, and the fetch believed them.

**Fix.** A null time is refused. A null address is looked up, and refused if the snapshot has a record for that event at that time. The message names `Snapshot.fetch`, which gives the records. Filling them in silently was turned down, since the row may be another snapshot's. Once the snapshot has expired, a null is believed only if the latest snapshot has that event without a record too. So a result is also refused if such an event has since been dropped, until its row is filtered out.

**Cost.** A fetch looks up the events that have no address.

**Test.** tests/client/test_reused_results.py, `test_columns_that_one_side_lacks_are_not_fetched_as_nulls`.
