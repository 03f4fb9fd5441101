# A batch that was sent again with a mended `until` lost its time

**Found by** a tester, in the fix of [B45](b45-dropped-batch-is-live.md). No release had it.

**How it showed.** Single events were appended with `until` at the event's time, refused, and sent again with a nanosecond more. Ten seconds had a live time of 10 ns.

**Cause.** The writer inferred that a failed batch was left out if the cluster took its `until` as the next `since`. That holds only if this `until` was later than its events.

**Fix.** `_Extent.start_after` compares the batches themselves. One that starts no later than the failed one, or with the same row, has brought its events. The row serves where only the cluster can work out the times. A batch that is left out for an early `until` is off up to its last event.

**Cost.** None while no append fails.

**Tests.** `test_a_batch_that_is_sent_again_with_a_mended_end_keeps_its_time` and `test_a_batch_that_is_left_out_for_an_early_end_is_off` in `tests/client/test_going_on.py`.
