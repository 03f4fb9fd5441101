# A run that was deleted and recorded again passed the quota

G1 of the list for 0.8, from a test of deleting. Each round added a batch, without end.

**Cause.** A batch that ended below the dataset's watermark was taken for one that is sent again, and not checked. But a deletion leaves the watermark.

**Fix.** The check is where a batch extends its run, which one that is sent again never reaches. See [batches in flight](quota-in-flight.md) for the cost.

**Test.** `test_a_run_that_is_recorded_again_is_held_to_the_quota`. `test_a_live_run_stops_at_the_quota` still has a repeated batch acknowledged.
