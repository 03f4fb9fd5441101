# New raw records were acknowledged and thrown away

The core tester reprocessed a run whose records each end in their own CRC-32. It answered `changed: False`, and a fetch gave the old bytes. A `load` or a resent batch with other records was acknowledged too.

**Cause.** `raw_digest` covers lengths and CRC-32s, and all such records of one length have the same CRC-32. Equal digests passed for equal content.

**Fix.** An upload also sums XXH3 over its records' bytes. If the stored digests match, the gateway reads the saved records and compares that sum. It is never stored, so no format changes and old runs are covered.

**Considered.** Comparing the two stored copies byte by byte would read twice as much, and a dry run has no copy.

**Cost.** One more hashing pass over each load's records. A repeated load, or a resent batch, reads its saved records once.

**Test.** `tests/ingest/test_own_checksums.py`.
