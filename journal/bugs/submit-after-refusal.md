# `submit` went on after a batch that the client refused

C1 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** Later batches were saved, and the hole counted as recorded time.

**Cause.** Only a failure in sending was remembered, not one in reading the batch.

**Fix.** A failure in reading stops the writer too. Batches already on their way are still saved.

**Cost.** The run must be opened again, as after a refusal by the cluster.

**Test.** tests/ingest/test_live_run.py, `test_no_batch_is_saved_after_one_that_the_client_refused`.
