# A trim did not take back an empty batch

**Found by** a tester.

**How it showed.** After a restart a writer's first batch was empty, and a day late. `trim` reported success, and the next run stayed locked out.

**Cause.** Such a batch lengthens the run but records no time. Only rows and recorded time were compared, so the trim was the same content.

**Fix.** A trim changes a run that ends after its time, and a reprocessing with `live` one that has another span.

**Cost.** None.

**Tests.** `tests/ingest/test_empty_batches.py`.
