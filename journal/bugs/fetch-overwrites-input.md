# `fetch FILE:TREE -o FILE` destroyed its input

**Found by** the tester of clients and connectors.

**How it showed.** The file then held only the records.

**Cause.** The guard compared the output with the whole text, tree and all.

**Fix.** It compares with the file.

**Cost.** None.

**Test.** tests/client/test_saved_searches.py: `test_a_fetch_does_not_replace_the_file_of_its_tree`.
