# A saved search read another column of a table's file

**Found by** the tester of clients and searches, on 0.6.0.

**How it showed.** `corrow search SAVED --table scale=calib.csv` counted 499 in place of 599, with the very file that the result was made from.

**Cause.** A result kept the table's content in place of `file`, `column` and `decimal`. With a new file, the default column was read.

**Fix.** The result keeps `column` and `decimal`, and only the request leaves them out.

**Cost.** A client of 0.6.0 can't search such a result again: the cluster refuses the key. Results that were saved earlier can't be mended.

**Test.** tests/search/test_tables.py: `test_a_saved_table_reads_a_new_file_as_it_did_the_first`.
