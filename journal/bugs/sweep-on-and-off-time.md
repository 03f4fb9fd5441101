# Rates on time and shifted made no one table

C11 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** The sweep ran, and was then refused for different columns.

**Cause.** `live` is an integer without shifts and a float with them.

**Fix.** Only the names must agree. If one is a float, all are.

**Cost.** In such a table, live times beyond 104 days lose their last nanoseconds.

**Test.** tests/client/test_reused_results.py, `test_rates_on_time_and_shifted_make_one_table`.
