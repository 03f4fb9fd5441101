# Records that end in their own CRC-32 passed for the same in `fetch` and `compare`

The tester of the leads fetched a result from a snapshot that had renumbered its events, and got other events' records. `compare` called replaced records unchanged.

**Cause.** `same_records` went by length and checksum.

**Fix.** Equal addresses are the same record, and other lengths or checksums are not. In the remaining case it fetches both and compares the bytes.

**Cost.** Such a fetch or comparison reads both copies of its records, if they were uploaded again.

**Test.** `tests/ingest/test_own_checksums.py`.
