# Records that end in their own CRC-32 hid a renumbering, and a replaced file

From the list for 0.9.0, B35 and B36. Friends' values went to the neighbouring frame, and a fetch in place gave another file's records.

**Cause.** Length and CRC-32 stood for a record, in `print_of` and in pointers.

**Fix.** `print_of` hashes the bytes, and every comparison on a node uses it. A pointer ends in a digest if the load has read its record. [The decision](../decisions/sets-of-numberings.md#records) has the options.

**Cost.** A reprocessing with `raw` reads the saved records. A pointer is 8 bytes longer, and clients of 0.9.0 refuse it.

**Test.** `test_records_that_end_in_their_own_crc_tell_events_apart`, `test_a_replaced_file_is_noticed_if_its_records_end_in_their_own_crc`.
