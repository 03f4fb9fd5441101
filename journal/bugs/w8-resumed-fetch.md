# A resumed fetch kept other events' records

The core tester interrupted a fetch of records that end in their own CRC-32, and fetched another search to the same file.

**Cause.** A draft's records were taken for the new addresses if lengths and checksums agreed. Parquet's reader also searched on past a damaged record, and took the next one for it.

**Fix.** A draft has a label: the count and a digest of its addresses. It is used only for a fetch that begins with those. A Parquet draft is read only up to the first page that fails its own checksum.

**Cost.** A draft of 0.5.0 has no label, and is fetched anew.

**Test.** `tests/client/test_resume.py`.
