# One malformed result ended every export

**Found by** the list for 0.9.0, B75.

**How it showed.** A `TypeError` that named no result.

**Cause.** Only `InputError` was caught around the reading of its origin.

**Fix.** A result that can't be read is an `InputError`, so the export warns and goes on.

**Cost.** None.

**Test.** `test_a_malformed_result_stops_no_export_of_what_it_cites`.
