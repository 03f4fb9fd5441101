# Scripts aborted or hung at exit after DuckDB's `limit`

**Found by** the list for 0.9.0, B46. A third of such scripts died of SIGABRT or never ended.

**Cause.** Arrow's scanner reads ahead on its own thread, which was still in Python when the interpreter ended.

**Fix.** The exit handler ends such a read at its next batch, and waits until no foreign thread has been in a stream for 0.25 s. A thread between two reads can't be seen, hence that time.

**Cost.** Up to 0.25 s at exit, just after a scan.

**Tests.** `test_a_library_that_is_still_reading_ahead`.
