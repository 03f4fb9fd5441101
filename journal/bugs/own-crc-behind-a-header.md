# A replaced raw file went unnoticed behind a varying header (partly open)

From the list for 0.9.0, B36. It was left as a known issue.

**Cause.** If a stretch of a record ends in its own CRC-32, the record's CRC-32 depends only on the bytes around it. With a varying header, `raw_crc32` looks like any other, so the load stored no digest.

**Fix.** A loader that has the root reads the first two records of each folder, once for each connection. If both have such a stretch at the same distances from their ends, it reads all, and stores digests.
Every stretch is tested in one pass, by carrying each prefix's CRC to the end. One record of 100 kB has such a stretch by chance, which is why two must agree.

**Turned down.** Reading all records whenever the root is known makes `raw_crc32` useless. Looking during a fetch would cover every case, but could only refuse, also for files that never changed, and would close old snapshots and published results for good.

**Left.** If the load never saw the bytes, all that is stored is a CRC-32 that both files have. No later step can tell which file was meant. That holds for 0.9.0's loads, a loader without a working root, and a folder whose first records are of another kind.

**Cost.** Two reads for each folder. A silent root holds up one load or append by a quarter of `timeout`, and is not asked again. Two tests that counted no read at a load now count these.

**Test.** `test_a_replaced_file_is_noticed_if_the_given_crc_covers_only_a_varying_header`, which is expected to fail without a root.
