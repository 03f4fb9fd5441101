# Files with different origins of time loaded with one

E8 of the list for 0.8.

**Found by.** A test of files.

**Seen.** Two files an hour apart loaded on top of each other, and made 100 false pairs. A table's own `start`, and the offset of an array read by its elements, were ignored. A `saved_time` that added the origin was refused.

**Cause.** An origin that was no ISO 8601 date took any added time. Added times were found by a pattern in the text of the steps for `time`.

**Fix.** `origins.py` reads Unix numbers and UDUNITS' dates, and compares them with the constants of the sum that the column enters, for `time` and `saved_time`. Origins that can't be read must at least not share one offset if they differ. The advice has each file's date, by `source`.

**Other tries.** Refusing `0 s` for files of different starts was considered. But a file's `start_time` often only says when it was opened, so that declaration stands.

**Cost.** An origin in GPS seconds, or an MJD, now needs `+ 0 s` beside the right date.

**Tests.** `tests/ingest/test_stated_units.py`, `test_hdf5_meanings.py`.
