# A dropped batch's time was live

**Found by** the list for 0.9.0, B45. After Ctrl-C in `submit`, the next batch recorded the lost second as live: 90 Hz for 100.

**Cause.** Only an `Exception`, and only in reading the batch, stopped the writer. A failed `append` that was not sent again did the same harm.

**Fix.** Whatever leaves `submit` stops the writer. After a failed `append`, the next batch is sent with `since` at the failed one's end. If the cluster refuses that, the batch has brought the earlier events, and goes as it is.

**Cost.** The batch after a failure may be uploaded up to three times.

**Tests.** `test_no_batch_follows_an_interrupted_submit` and `test_the_time_of_a_failed_append_is_live_only_with_its_events`.
