# Over plain Flight, a table's keys were refused in the manual's form

**Found by** the tester of analyses and clients. 0.6.0 has it too.

**How it showed.** The C++ example failed on `values = { "1, 0" = 1.0 }` and `{ "1-2" = 1.0 }`, which `corrow search` answers and a saved result holds.

**Cause.** Only the Python client read keys as text. The server took single runs.

**Fix.** The server reads them too, with or without bins (src/search/spec/bins.cc).

**Cost.** None. The search is refused while a node of 0.6.0 takes part.

**Test.** tests/search/test_table_keys.py: `test_the_server_reads_keys_as_the_manual_writes_them`.
