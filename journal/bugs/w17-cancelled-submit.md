# Cancelling the future of `submit` hung the writer

The client tester awaited it with `asyncio.wait_for`.

**Cause.** The future was never marked as running, so it could be cancelled, and `wait` never takes such a one for done.

**Fix.** It is marked before its task starts, so `cancel` returns false.

**Cost.** None.

**Test.** `tests/ingest/test_failed_appends.py`.
