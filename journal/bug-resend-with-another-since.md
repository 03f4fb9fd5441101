# A batch that was sent again with an earlier `since` was acknowledged, and its time dropped

This session's tester of the core sent a batch again so as to close the gap before it.

**Cause.** Only events were compared.

**Fix.** It is a conflict if its `since` lies in saved time that is not recorded. A later `since` is still acknowledged, since that is also how a part of a saved batch is sent again. It declares no gap, as it is not past the watermark, and the manual now says so.

**Cost.** None.

**Test.** `tests/ingest/test_kept_time.py`.
