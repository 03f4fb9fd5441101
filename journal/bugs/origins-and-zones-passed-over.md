# An origin counted only in HDF5, and a time zone nowhere

**Found by** the list for 0.9.0, B58.

**How it showed.** A Parquet column with `epoch = 1980-01-06` loaded 2026 as 2015. Dates under `time (UTC+8)` loaded as UTC.

**Cause.** The names for an origin stood in the HDF5 reader, and a file's origin held only for a time that a step made.

**Fix.** The names are those of `Remarks`, for all formats, and `since DATE` in any text is one too. A file's origin before 2001 holds for a bare `time` as well. A later one need not, since the cluster refuses a bare time that counts from it. Dates without a zone of their own need an offset, or `0 s`, if the file names a zone.

**Test.** `tests/client/test_all_metadata.py`.
