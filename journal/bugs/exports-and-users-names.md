# Users' names collided with an export's columns

C10 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** A quantity `step` crashed `Comparison.save`, `by="sum"` lost its column, and an empty histogram crashed the ROOT writer.

**Cause.** Columns were added without a look at the names, and a histogram's had no types.

**Fix.** A collision is refused by name, and the columns are typed.

**Cost.** None.

**Test.** tests/client/test_reused_results.py, `test_names_that_an_export_needs_are_refused` and the next.
