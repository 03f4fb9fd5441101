# A damaged RNTuple loaded wrong values

**Found by** the tester of files.

**How it showed.** One flipped bit made 8.5 into 2.125.

**Cause.** uproot ignores the checksums of pages.

**Fix.** Each cluster's pages of the chosen fields are checked before it is read.

**Cost.** Those pages are read twice, the second time from the kernel's cache.

**Test.** tests/client/test_root_gaps.py: `test_a_page_that_fails_its_checksum_is_refused`.
