# Late records were given up for others with the same checksums

**Found by** a developer, as kin of [bug-w1-own-crc.md](w1-own-crc.md).

**How it showed.** A restore on old images missed a write. Its events were written again with other records, each of which ended in its own CRC-32. When the true disks returned, the review raised no doubt, and offered the only copy of the first records for deletion.

**Cause.** `LateRuns::has_all_of` trusted `raw_digest`, which covers lengths and CRC-32s.

**Fix.** If the digests match, the late segments are laid beside the saved run, from the row at which the two histories part. Where the addresses differ, both records are read and hashed. Late rows that no whole segment covers are a doubt, and so are saved records that are on no disk.

**Considered.** Reading only where the saved checksums repeat. A record whose CRC covers only its payload has a checksum that varies with the header alone, so that would miss some.

**Cost.** Each reading of late disks, and each later restore, reads both copies of the records that were written twice. A pack must be in the catalog to be read, so the late copy keeps its disk space. A late try that failed, and had other records, can raise a needless doubt.

**Tests.** `TrueDisks.OtherRecordsWithTheSameChecksumsAreADoubt` and `TrueDisksOfARunThatWasSentAgain`.
